/*
 * Closing a cluster file that a successor may still go by: see `may_be_let_in` in ordering/src/joining/files.rs.
 * What must hold: once the file is closed because nobody has met the successor, that never serves by it.
 *
 * Machines 0 and 1 get the new file in their own time. Machine 2 is drained by it, and never hears of that.
 * The successor joins by any two answers, of any age. Left out: restarts, after which a node reports nobody as unmet (sponsor.pml).
 * REACH must fail: it shows that the successor does join after the file is closed.
 */
#define SUCCESSOR 3

bool has_new_file[4], has_met[3], knew_more[3], has_reported[2], is_closed, has_joined;

#ifdef A_NEWER_FILE_LETS_IT_IN
#define counts(n) has_met[n]
#else
#define counts(n) (has_met[n] && (!knew_more[n] || has_new_file[SUCCESSOR]))
#endif
#define ANSWER(n) :: d_step { has_met[n] = true; knew_more[n] = has_new_file[n] }
#define REPORT(n) :: has_new_file[n] = true :: d_step { has_new_file[n] && !has_met[n] -> has_reported[n] = true }

active proctype world() {
    do
    ANSWER(0) ANSWER(1) ANSWER(2) REPORT(0) REPORT(1)
    :: has_new_file[SUCCESSOR] = true
    :: d_step { has_reported[0] && has_reported[1] -> is_closed = true }
    :: d_step { counts(0) + counts(1) + counts(2) >= 2 -> has_joined = true }
    :: d_step { is_closed && has_joined ->
#ifdef REACH
            assert(false);
#endif
            assert(has_new_file[SUCCESSOR]) }
    od
}
