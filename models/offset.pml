/*
 * Masters remember the highest time offset: see ordering/src/joining/served_line.rs.
 * What must hold: no node goes by a line's id with a lower offset than one that has been served.
 *
 * An operator, or an old disk, gives a node any offset at any time. The node tells its masters, and goes by the
 * answers of enough of them. Masters reboot, and keep the offset on disk.
 *
 * Left out: masters that lose their disks. DISJOINT shows the limit: those that answer need not be a majority.
 */
#define MASTERS 3
#ifdef DISJOINT
#define ENOUGH 1
#else
#define ENOUGH 2
#endif
#define max(a, b) ((a) > (b) -> (a) : (b))

byte remembered[MASTERS], offset, highest, served;
bool has_answered[MASTERS];
#define is_answered (has_answered[0] + has_answered[1] + has_answered[2] >= ENOUGH)

inline start(with) { offset = with; highest = 0; has_answered[0] = 0; has_answered[1] = 0; has_answered[2] = 0 }

active [MASTERS] proctype master() {
end:
    do
    :: d_step { remembered[_pid] = max(remembered[_pid], offset); highest = max(highest, remembered[_pid]); has_answered[_pid] = true }
#ifdef A_REBOOT_FORGETS
    :: remembered[_pid] = 0
#endif
    od
}

active proctype node() {
end:
    do
    :: d_step { start(0) }
    :: d_step { start(1) }
    :: d_step { start(2) }
#ifdef SERVES_AT_ONCE
    :: served = max(served, offset)
#endif
    :: d_step { is_answered -> served = max(served, offset) }
    :: d_step { is_answered && highest == offset -> assert(offset >= served) }
    od
}
