/*
 * Could retired nodes go on beside a silent one, before their successors are started? See sponsor.pml.
 *
 * Nodes 0 to 2 are retired, and node 3 stands for the successors. It is let in by SPONSORS of them, at the
 * highest time that those have saved. The retired tell a time that REPORTS of them had saved when they last said
 * that they had not met it. Today that is one sponsor and three reports.
 * What must hold: the successor begins no line below a time that was told.
 */
#ifndef SPONSORS
#define SPONSORS 1
#endif
#ifndef REPORTS
#define REPORTS 3
#endif
#define END 2
#define max(a, b) ((a) > (b) -> (a) : (b))
#define reached(t) ((vouched[0] >= t) + (vouched[1] >= t) + (vouched[2] >= t))

byte time, told, saved[4], vouched[3];
bool has_met[3], has_answered[3], is_in;

#define OLD(n) \
    :: saved[n] = time \
    :: d_step { !has_met[n] -> vouched[n] = saved[n] } \
    :: d_step { !is_in -> has_met[n] = true; has_answered[n] = true; saved[3] = max(saved[3], saved[n]) }
#define may_join (has_answered[0] + has_answered[1] + has_answered[2] >= SPONSORS)

init {
    do
    :: d_step { time < END -> time++ }
    :: d_step { reached(time) >= REPORTS -> told = time }
    OLD(0) OLD(1) OLD(2)
    :: d_step { !is_in && may_join -> is_in = true; assert(saved[3] >= told) }
    od
}
