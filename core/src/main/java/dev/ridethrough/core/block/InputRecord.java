package dev.ridethrough.core.block;

/**
 * A record of an input topic. Its meaning depends neither on its position nor on its copy count.
 */
public sealed interface InputRecord
    permits Block, CommitNotice, Manifest, RevisionManifest, RecordFragment {}
