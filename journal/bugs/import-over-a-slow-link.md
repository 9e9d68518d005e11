# `import` never ended over a slow link

**Who found it.** A tester.

**How it showed.** At 1 Mbit/s, three runs of 15,000 rows paid 9,636 of them.

**The cause.** It kept 12,288 legs under way, which took seconds to send. The client sent late rows again over the same link until their deadline, and each new run began the same way.

**The fix.** The window begins at 256 legs. It doubles in a round of prompt answers, and halves while they take 0.3 s longer than the fastest.

**The test.** `a_slow_link_is_kept_busy…` in `import/window.rs`.

**The cost.** Six round trips to reach the old window.
