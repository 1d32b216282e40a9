# A flag was off if its variable was set too

**Found by** a model that tested restores: with `RIDETHROUGH_SKIP_WARM_UP=true`, `--skip-warm-up` ran the warm-up. `--dry-run` and `--delete` had the same fault, also with a configuration file.

**Cause.** picocli sets a flag to the opposite of its default, and `OptionDefaults` supplies the variable as that default.

**Fix.** Every flag has `fallbackValue = "true"`.

**Test.** `OptionDefaultsTest.setsEveryFlagThatItsDefaultAlsoSets` tries the flags of all commands, and failed before.
