# A recovery ended while the open pane was approximate

**Found by** the independent tester of the bounds. The status said `running` 1 s after a kill, and the window was `approximate` for 101 s from its close.

**Cause.** The backlog had only sealed panes, so a pane from a lossy checkpoint was neither replayed nor waited for before its seal.

**Fix.** A partition with such a pane is not ready. A second assembler reads the open panes again as replay, and also gets each new block from the live one, so it catches up at any replay limit.
Once it has all of the live assembler's blocks, its panes replace those. If the seal comes first, it continues as ordinary replay. Within 12 s of a live pane's end no rebuild starts, so short panes are replayed as before.

**Test.** `OpenPaneRecoveryTest`, with one failure, two failures, and a seal during the rebuild. All failed before.

**Cost.** During a rebuild new rows are aggregated twice. After it the standby gets a new backup session, because the order of the pane's blocks has changed. Recoveries are reported as longer.
