/*
 * The id of the references' time line: see clock/src/reference/line_id.rs and ordering/src/joining/memory.rs.
 * What must hold: while an id is served that a node has saved, time is above all that was ever told.
 * So that node may serve beside a missing one, however old its disk is.
 *
 * Any two references that know the time serve it, and keep the ceiling. All may lose their files. An operator may
 * tell any to go on without hearing the others, and time can then go back. The node's disk is any that it ever had.
 *
 * Left out: widths, pledges and wrong counters, which are in time.pml; the masters, of which one honest must name the id.
 */
#define N 3
#define TIMES 3
#define IDS 2

byte ceiling[N], id[N];
bool knows[N], has_joined[N];
byte now, told, ids;
/* The ids under which the node has joined. It joins only above all that was told. */
bool was_saved[IDS + 1];
hidden byte i;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define third(a, b) (N - a - b)
#ifdef AN_ID_WITHOUT_A_CEILING
#define cover(n) skip
#else
#define cover(n) ceiling[n] = max(ceiling[n], now)
#endif

inline take_time(n) {
    knows[n] = true;
#ifndef TAKEN_TIME_KEEPS_THE_ID
    id[n] = 0
#endif
}

proctype pair(byte a, b) {
end:
    do
    :: d_step { knows[a] && !knows[b] -> take_time(b) }
    :: d_step { knows[a] && knows[b] -> id[a] = max(id[a], id[b]); cover(a) }
    :: d_step { knows[a] && knows[b] && id[a] == 0 && id[b] == 0 && ids < IDS -> ids++; id[a] = ids; cover(a) }
    :: d_step { knows[a] && knows[b] && now < TIMES ->
            now++; told = max(told, now);
            ceiling[a] = max(ceiling[a], now); ceiling[b] = max(ceiling[b], now) }
    :: d_step { knows[a] && knows[b] && id[a] == id[b] && id[a] != 0 ->
            assert(!was_saved[id[a]] || now >= told);
            was_saved[id[a]] = now >= told }
    /* A cold start, in which b backs a. */
    :: d_step { !knows[a] && !knows[b] && has_joined[a] && has_joined[b] ->
            now = max(ceiling[a], ceiling[b]); ceiling[a] = now; ceiling[b] = now;
#ifndef THE_FOUNDER_ALONE_KEEPS_THE_ID
            id[a] = (id[a] == id[b] -> id[a] : 0);
#endif
#ifdef REACH
            assert(!was_saved[id[a]]);
#endif
            knows[a] = true; knows[third(a, b)] = false; take_time(b) }
    od
}

proctype reference(byte n) {
end:
    do
    :: d_step { knows[n] = false; has_joined[n] = false }
    :: d_step { knows[n] = false; has_joined[n] = false; ceiling[n] = 0; id[n] = 0 }
    :: d_step { !has_joined[n] -> for (i : 0 .. N - 1) { ceiling[n] = max(ceiling[n], ceiling[i]) }; has_joined[n] = true }
    :: d_step { has_joined[n] = true }
    od
}

init {
    atomic {
        run reference(0); run reference(1); run reference(2);
        run pair(0, 1); run pair(1, 0); run pair(0, 2); run pair(2, 0); run pair(1, 2); run pair(2, 1)
    }
}
