# A field was read with the Connect type of an excluded branch

**Found by** a model that tested the connectors.

**Symptom.** A `const` selected a branch of a `oneOf` that does not declare a field. The text `"1234"` was read as the other branch's Base64 decimal, -26588.24. Types under `patternProperties` and `if` were ignored.

**Cause.** A branch without the field added no type, so the field seemed to have one, and the record was never matched with the branches.

**Fix.** Such a branch now makes the parser match the record. If both branches may match, the one that declares the field still decides. A pattern is matched with the name in the record. `then` and `else` count as branches, and a value that they read differently is invalid.
The first version assumed that any pattern may match, and a model that tested it found valid records rejected.

**Cost.** A record with a typed value that only some branches declare is also parsed as a tree. A nullable field or struct is not affected. It was not timed.

**Tests.** Five cases of `ConnectTypesTest` failed before.
