# Table writes filled the disks for good

Found by a model that tested tables. While the worker was down, reloads of a 16 MB table filled the disks, and every job was then refused.

Table writes passed no capacity check, and a compaction appends a snapshot before it frees anything. A write now gets 429 unless the disks keep the input's reserve and the size of the job's tables free.

`AddedTableTest.refusesChangesThatLeaveNoRoomToCompactTheTable` shows it. See [the design](../log-capacity.md) for the rules and their cost.
