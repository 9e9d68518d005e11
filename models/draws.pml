/*
 * Draws on one hold whose owners are in other groups, as in commit/src/leader/planning.rs.
 *
 * The hold is of 2. Two draws capture 1 each, and one frees all that is left. Each gets a plan from the
 * hold's leader, which binds nobody, and later sends its Prepare. It may abort and start again, and the
 * hold's leader may be replaced at any moment. Left out: how votes survive leaders (commit.pml), and declines.
 */

#define DRAWS 3
#define NOBODY DRAWS
#define wanted(d) (d == 0 -> left : 1)

short left = 2;
/* In the log. */
bool is_prepared[DRAWS];
/* In the leader's memory: the last draw that it let in. */
byte last = NOBODY;

#ifdef DRAWS_SIDE_BY_SIDE
#define is_free true
#else
#define is_free (last == NOBODY || !is_prepared[last])
#endif
#ifdef PLAN_IS_TRUSTED
#define is_current true
#else
#define is_current (left > 0 && plan == wanted(_pid))
#endif

active [DRAWS] proctype draw() {
    short plan;
    do
    :: left == 0 -> break
    :: atomic { left > 0 -> plan = wanted(_pid) }
       atomic {
           if
           :: is_free && is_current -> is_prepared[_pid] = true; last = _pid
           :: else
           fi
       }
       if
       :: atomic {
              is_prepared[_pid] ->
              assert(plan <= left && plan == wanted(_pid));
              left = left - plan;
              is_prepared[_pid] = false
          }
          break
       :: is_prepared[_pid] = false
       fi
    od
}

active proctype successor() {
end:
    do
    :: atomic {
#ifdef SUCCESSOR_FORGETS_THE_DRAW
           last = NOBODY
#else
           last = (is_prepared[0] -> 0 : (is_prepared[1] -> 1 : (is_prepared[2] -> 2 : NOBODY)))
#endif
       }
       skip
    od
}
