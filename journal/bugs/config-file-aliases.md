# An alias in a configuration file became its own name

Found by an independent tester of the clients and connectors.

**Symptom.** With `rack: *machine` in a `--config` file, every node joined the rack `machine`. `rack: 1.10` became `1.1`, the last of two equal keys won, and an empty document threw.

**Cause.** Jackson's YAML mapper resolves no alias, and converts scalars to numbers.

**Fix.** The file is loaded by the YAML library that job files use, with every scalar as text. It refuses a repeated key.

**Test.** `OptionDefaultsTest.resolvesAnAliasAndKeepsTheTextOfANumber` and `rejectsARepeatedKeyAndAnEmptyDocument`.
