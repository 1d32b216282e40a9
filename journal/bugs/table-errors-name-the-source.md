# An error about a table's row names the source's setting

Open. A model that tested tables found it.

A row of a table with a local time is refused with "set source.time_zone", but the setting that applies is `tables.NAME.time_zone`.
Tables use the source's parsers, whose 28 messages have the prefix `source.` as a literal.

Replacing the prefix in a finished message would also change users' text that the message quotes. The parsers need the prefix as a parameter.

`TableErrorTest` is expected to fail.
