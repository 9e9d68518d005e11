/*
 * Draws on a hold after a write-off, as in commit/src/leader/reservations.rs.
 *
 * The hold's group thinks that `left` is left, and the held wallet's group reserves `reserved`, which may be
 * less. Two draws capture 1 each, and one takes all that is left. They take turns in the hold's group, but the
 * wallet's group hears of each result late, and of the hold's own too. Its leader may be replaced at any moment.
 */

#define DRAWS 3
#define usable (left < reported -> left : reported)
#define undecided (noted[0] + noted[1] + noted[2])

short left = 3, reported = 3, reserved, placing;
bool is_drawing;
/* In the log of the wallet's group, and in its leader's memory. */
short prepared[DRAWS], noted[DRAWS];

#ifdef RELEASE_IS_TRUSTED
#define is_covered true
#else
#define is_covered (plan <= reserved - undecided)
#endif
#ifdef REPORT_BESIDE_OPEN_HOLD
#define is_certain (undecided == 0)
#else
#define is_certain (undecided == 0 && placing == 0)
#endif

proctype draw(byte me) {
    short plan;
    do
    :: atomic {
           !is_drawing && usable == 0 ->
           /* It is declined, and that must be true. */
           assert(reserved + placing == prepared[0] + prepared[1] + prepared[2])
       }
       break
    :: atomic { !is_drawing && usable > 0 -> is_drawing = true; plan = (me == 0 -> usable : 1) }
       if
       :: atomic { is_covered -> prepared[me] = plan; noted[me] = plan }
          atomic { left = left - plan; is_drawing = false }
          atomic { reserved = reserved - plan; prepared[me] = 0; noted[me] = 0; assert(reserved + placing >= 0) }
          break
       :: atomic { !is_covered -> plan = (is_certain -> reserved : 3) }
          is_drawing = false;
          /* The report may be late. */
          reported = (plan < reported -> plan : reported)
       fi
    od
}

init {
    atomic { select (placing : 0 .. 3); run draw(0); run draw(1); run draw(2) }
end:
    do
    :: atomic { placing > 0 -> reserved = reserved + placing; placing = 0 }
    :: atomic { reported < 3 -> reported = 3 }
#ifdef SUCCESSOR_FORGETS_RELEASES
    :: atomic { undecided > 0 -> noted[0] = 0; noted[1] = 0; noted[2] = 0 }
#endif
    od
}
