# An error about a table's row named the source's setting

A model that tested tables found it.

A row of a table with a local time is refused with "set source.time_zone", but the setting that applies is `tables.NAME.time_zone`.
Tables use the source's parsers, whose 28 messages have the prefix `source.` as a literal.

Replacing the prefix in a finished message would also change users' text that the message quotes. So `SourcePlan.formatSetting` gives the path, and `ValueParser` replaces the prefix only in the part of a message that quotes no input.

**Test.** `TableErrorTest`.
