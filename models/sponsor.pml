/*
 * Retired nodes go on while their successors have not been let in: see ordering/src/newcomers.rs.
 * What must hold: no line begins below a time that a retired node has told.
 *
 * Nodes 0 and 1 are retired, and 2 and 3 are newcomers. A node's bar is what it has saved. Either successor may begin a line at its bar,
 * and the retired also tell a time that both have saved.
 *
 * Node 0 or node 2 may lose its disk once. It is then neither in nor a sponsor until it has caught up, which node 2 does from node 1.
 *
 * Left out: lanes, support and further changes of the cluster file.
 * REACH must fail: it shows that a time is told before any successor has saved it.
 */
#define END 2
byte time, told, saved[4];
byte vouched[4];            /* What it had saved when it last said that it had met neither newcomer. */
bool has_met[4], is_in[4], was_lost[4];
#ifdef EMPTY_START_HAS_MET_NOBODY
/* Node 2 may then vouch for node 3, as the retired do. */
bool has_met_3[3];
byte vouched_3[3];
#define MEET(by, n) has_met_3[by % 3] = has_met_3[by % 3] || n == 3;
#define FORGET(n) has_met_3[n] = n < 2;
#define VOUCH(n) :: d_step { is_in[n] && !has_met_3[n] -> vouched_3[n] = saved[n] }
#define SAVED_3 max(saved[3], min(vouched_3[2], min(vouched_3[0], vouched_3[1])))
#else
#define MEET(by, n)
#define FORGET(n)
#define VOUCH(n)
#define SAVED_3 saved[3]
#endif

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#ifdef ONE_REPORT_IS_ENOUGH
#define VOUCHED max(vouched[0], vouched[1])
#else
#define VOUCHED min(vouched[0], vouched[1])
#endif
#ifdef RESTART_FORGETS_WHOM_IT_MET
#define AFTER_RESTART false
#else
#define AFTER_RESTART true
#endif
#ifdef NO_SPONSOR
#define may_begin(n) true
#else
#define may_begin(n) is_in[n]
#endif
#ifdef OLD_DISK_SPONSORS
#define AFTER_LOSS(n) (n < 2)
#else
#define AFTER_LOSS(n) false
#endif
#define LOSE(n) :: d_step { !was_lost[0] && !was_lost[2] -> was_lost[n] = true; saved[n] = 0; is_in[n] = AFTER_LOSS(n); FORGET(n) has_met[n] = true } \
    :: d_step { was_lost[n] && !is_in[n] -> is_in[n] = true; saved[n] = time; has_met[1] = has_met[1] || n == 2 }
#define LET_IN(by, n) :: d_step { is_in[by] && !is_in[n] && !was_lost[n] -> MEET(by, n) has_met[by] = true; is_in[n] = true; saved[n] = saved[by] }
#define SAVE(n) :: d_step { is_in[n] -> saved[n] = time }
#define OLD(n) SAVE(n) LET_IN(n, 2) LET_IN(n, 3) :: d_step { !has_met[n] -> vouched[n] = saved[n] } :: has_met[n] = AFTER_RESTART
#define NEW(n, other) SAVE(n) LET_IN(other, n) :: d_step { may_begin(n) -> assert(saved[n] >= told) }

init {
    d_step { is_in[0] = true; is_in[1] = true };
    do
    :: d_step { time < END -> time++ }
    :: d_step {
            time <= max(VOUCHED, min(saved[2], SAVED_3)) -> told = time;
#ifdef REACH
            assert(time <= max(saved[2], saved[3]))
#endif
        }
    OLD(0) OLD(1) NEW(2, 3) NEW(3, 2) LOSE(0) LOSE(2) VOUCH(0) VOUCH(1) VOUCH(2)
    od
}
