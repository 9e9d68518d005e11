# A hold's lines lost their reference at its 17th replacement

**Who found it.** An outside check of 0.5.0.

**How it showed.** A meter raised a hold 20 times. Its later lines and its capture had no reference.

**The cause.** Each line followed the chain of replacements by itself, and so for only 16 steps.

**The fix.** A statement follows each chain once and to its end, and its lines share what it finds (`node/src/service/inherited.rs`). To store the reference with each replacement would make that one step, but not for the holds that are stored already.

**The test.** `a_line_has_the_reference_of_its_first_hold_however_often_that_was_raised_if_the_token_may_see_it`.

**The cost.** A whole statement takes fewer lookups than before. A short one takes a lookup for each earlier replacement with no reference, one after another.
