/*
 * A machine that is alone in its region, whose masters are late to step: see ordering/src/joining/lone_machines.rs.
 * What must hold: a machine that has followed the step, and may be frozen back onto the old line, makes no stamp with it there.
 *
 * The other machines serve the new line throughout, so the lone one can join no other. Answers may be of any age.
 * Left out: the end of the rule, when the lone one has followed or hears no masters (left_behind.pml).
 * REACH must fail: it shows that the two do come to make stamps.
 */
#define OLD 0
#define NEW 1
#define NOTHING 0
#define UNCHECKED 1
#define SURE 2

bit ours = NEW, theirs = OLD, answered_on;
bool has_joined = true, has_answered, had_joined, was_checked;
byte agreed;

#ifdef NO_CHECK
#define may_pair (agreed != NOTHING)
#elif defined(AN_EARLIER_CHECK_COUNTS)
#define may_pair (agreed == SURE || agreed == UNCHECKED && was_checked)
#else
#define may_pair (agreed == SURE)
#endif

active proctype world() {
    do
    :: ours = OLD
    :: d_step { theirs = NEW; has_joined = false }
    :: has_joined = false
    :: d_step { theirs == NEW -> has_joined = true }
    :: d_step { has_answered = true; answered_on = theirs; had_joined = has_joined }
    :: d_step { has_answered && answered_on == ours && agreed != SURE -> agreed = (had_joined -> UNCHECKED : SURE) }
    /* Our masters bear us out, or begin a new run. */
    :: d_step { ours == NEW -> was_checked = true; agreed = (agreed == NOTHING -> NOTHING : SURE) }
    :: d_step { ours = NEW; agreed = NOTHING; has_answered = false }
    :: d_step { may_pair && has_joined && ours == theirs ->
#ifdef REACH
            assert(false);
#endif
            assert(ours == NEW) }
    od
}
