/*
 * The recount of a hold, as in commit/src/leader/repair/recount.rs.
 *
 * An earlier release has confirmed two captures of 1 and perhaps an end, and noted none. They belong to the hold's
 * group or to a third. Write-offs have taken any of them from any group, and the payer's group may have posted
 * any late, with no record. After the upgrade both groups review, and the hold's group recounts, in any order.
 *
 * Checked, once draws go on: a capture that some group still has counts exactly once. An end that the hold's group
 * has counts too, if the payer's group has lost it.
 */

#define DRAWS 2
#define NONE 0
#define ON_TIME 1
#define LATE 2

bool is_own[DRAWS], kept[DRAWS], in_journal[DRAWS];
byte posted[DRAWS];
/* The end is in its owner's journal, and the payer's group has lost it. */
bool has_lost_end;
/* The payer's group, from its review. */
bool payer_has_reviewed, unposted[DRAWS], knows_end;
/* The hold's group. Lost draws are keyed by timestamp. */
bool has_reviewed, has_recounted, lost_on_time[DRAWS], lost_late[DRAWS], counts_end;

#ifdef ANSWER_BEFORE_REVIEW
#define may_answer true
#else
#define may_answer payer_has_reviewed
#endif
#ifdef DRAWS_DO_NOT_WAIT
#define may_draw has_reviewed
#else
#define may_draw (has_reviewed && has_recounted)
#endif
#ifdef LATE_IS_LOST
#define has_identity(d) false
#else
#define has_identity(d) kept[d]
#endif
#define counted(d) (kept[d] + lost_on_time[d] + lost_late[d])
#define is_right(d) (counted(d) == (kept[d] || in_journal[d] || posted[d] != NONE))

active proctype groups() {
    byte d;
    atomic {
        for (d : 0 .. DRAWS - 1) {
            if :: is_own[d] = true :: skip fi;
            if :: kept[d] = true :: skip fi;
            if :: is_own[d] -> in_journal[d] = kept[d] :: !is_own[d] -> in_journal[d] = true :: !is_own[d] fi;
            if :: posted[d] = ON_TIME :: posted[d] = LATE :: skip fi
        }
        if :: has_lost_end = true :: skip fi;
        d = 0
    }
end:
    do
    :: atomic { !payer_has_reviewed ->
        for (d : 0 .. DRAWS - 1) { unposted[d] = in_journal[d] && posted[d] != ON_TIME }
        knows_end = has_lost_end; payer_has_reviewed = true; d = 0 }
    :: atomic { !has_reviewed ->
        for (d : 0 .. DRAWS - 1) { lost_on_time[d] = lost_on_time[d] || in_journal[d] && !kept[d] }
        has_reviewed = true; d = 0 }
    :: atomic { !has_recounted && may_answer ->
        for (d : 0 .. DRAWS - 1) {
            if
            :: posted[d] == ON_TIME || posted[d] == LATE && unposted[d] -> lost_on_time[d] = !kept[d]
            :: posted[d] == LATE && !unposted[d] -> lost_late[d] = !has_identity(d)
            :: else
            fi
        }
        counts_end = knows_end; has_recounted = true; d = 0 }
    :: assert(!may_draw || is_right(0) && is_right(1) && counts_end == has_lost_end)
#ifdef REACH
    :: assert(!(may_draw && lost_late[0] && lost_on_time[1] && counts_end))
#endif
    od
}
