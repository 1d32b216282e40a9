package dev.ridethrough.core.block;

/** A record of an input topic. */
public sealed interface InputRecord permits Block, Seal {}
