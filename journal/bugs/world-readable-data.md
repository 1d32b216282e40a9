# Every local user could read the records in a data directory

**Found by** the independent tester of guards and limits. After `cluster start --credentials` under a umask of 022, the directories had mode 755, and a segment with a record's text 644.

**Cause.** The launcher and the broker created their directories with the default permissions.

**Fix.** `PrivateDirectories` creates those with records and logs for their owner alone. An existing one is changed only if every user may enter it, so an operator can admit a group.

**Cost.** A backup program that runs as another user needs that group permission.

**Test.** `DirectoryPermissionsTest`, for a broker's directory.
