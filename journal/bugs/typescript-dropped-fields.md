# TypeScript dropped the fields that it did not know

**Who found it.** An outside check of 0.5.0.

**How it showed.** From JavaScript, `valid_until` and `keep_rest` were ignored, so a payment passed its deadline and a hold was freed. `timeoutMs: "5000"` was appended to the clock's reading, and nearly every payment ended `Unknown`.

**The cause.** The encoder read the fields that it knew, and left the rest to the compiler, which a JavaScript caller does not run.

**The fix.** Operations, legs, terms, periods, the feed's query and the options each have a list of fields, and any other is an error. Flags must be booleans. An identity is not checked, because both its fields are needed, and callers pass a whole recorded operation as one.

**The tests** are in `clients/typescript/test/client.test.js`.

**The cost.** A program that kept its own fields in an operation must take them out.
