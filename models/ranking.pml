/*
 * Whom the references back: see `choose` in clock/src/reference/pledging.rs. time.pml shows that no choice gives a wrong time.
 * What must hold: whatever one host's links and disk have done, once they stay as they are the lead comes to rest within ROUNDS,
 * with a reference that both other hosts back and can follow. Masters that do not hear the bad host need both of those.
 *
 * So it begins from any pledges and any queue. In a round each reference chooses once, in any order, which stands for its patience.
 * A link of the bad host is cut, or too slow to carry a time, or steady. A dead disk keeps the pledge that it had, and takes no other.
 *
 * Left out: cold starts, wrong clocks, and links that go on changing, which are in sim/src/timekeeping/links.rs.
 * REACH must fail: it shows that the bad host may keep the lead while that does no harm.
 */
#define N 3
#define NOBODY N
#define CUT 0
#define SLOW 1
#define STEADY 2
#define ROUNDS 4

byte bad, link_to[N], pledge[N], turn[N], round;
bool disk_is_dead, is_unsaved, disk_has_failed, bad_has_time, has_chosen[N];
byte i, best;

#define next(r) (((r) + 1) % N)
#define last(r) (((r) + 2) % N)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define link(a, b) ((a) == (b) -> STEADY : ((a) == bad -> link_to[b] : ((b) == bad -> link_to[a] : STEADY)))
#define backs(r, p) (pledge[r] == (p) && !((r) == bad && is_unsaved))
#define is_backed_by(r, p) (backs(p, r) && link(r, p) == STEADY)
#define is_active(r) (backs(r, r) && (is_backed_by(r, next(r)) || is_backed_by(r, last(r))))
#define counts(a, b) (link(a, b) == STEADY && !(disk_has_failed && ((a) == bad || (b) == bad)))
#define has_time(r, p) (link(r, p) == STEADY && ((p) != bad || bad_has_time || is_active(p)))
#ifdef LINKS_DO_NOT_COUNT
#define links(p) 0
#else
#define links(p) (counts(p, next(p)) + counts(p, last(p)))
#endif
#ifdef ACTIVE_RANKS_FIRST
#define merit(p) (1 + links(p) + 3 * is_active(p))
#else
#define merit(p) (1 + 2 * links(p) + is_active(p))
#endif
#define rank(r, p) (has_time(r, p) * merit(p) * 32 + (link(r, p) == STEADY) * 16 + (3 - turn[p]) * 4 + 3 - (p))

inline choose(r) {
    best = r;
    for (i : 0 .. N - 1) {
        if :: link(r, i) != CUT && rank(r, i) > rank(r, best) -> best = i :: else fi
    };
    assert(round < ROUNDS || r == bad || best == pledge[r]);
#ifndef DEAD_DISK_KEEPS_ITS_PLACE
    if
    :: r == bad && is_unsaved && pledge[r] == r -> disk_has_failed = true; turn[r] = max(turn[next(r)], turn[last(r)]) + 1
    :: else
    fi;
#endif
    is_unsaved = is_unsaved || r == bad && disk_is_dead && best != pledge[r];
    pledge[r] = best; has_chosen[r] = true; best = 0; i = 0
}

#define follows(r) (pledge[r] != NOBODY && link(r, pledge[r]) == STEADY && is_active(pledge[r]))

init {
    atomic {
        select(bad : 0 .. N - 1);
        for (i : 0 .. N - 1) {
            select(best : CUT .. STEADY); link_to[i] = (i == bad -> CUT : best);
            select(best : 0 .. NOBODY); pledge[i] = best;
            select(best : 0 .. 1); turn[i] = best
        };
        if :: bad_has_time = true :: skip fi;
        if :: disk_is_dead = true :: disk_is_dead = true; is_unsaved = true :: skip fi;
        best = 0; i = 0
    };
    do
    :: d_step { !has_chosen[0] -> choose(0) }
    :: d_step { !has_chosen[1] -> choose(1) }
    :: d_step { !has_chosen[2] -> choose(2) }
    :: d_step { has_chosen[0] && has_chosen[1] && has_chosen[2] ->
            has_chosen[0] = false; has_chosen[1] = false; has_chosen[2] = false;
            round = (round < ROUNDS -> round + 1 : round);
#ifdef REACH
            assert(round < ROUNDS || !is_active(bad));
#endif
            assert(round < ROUNDS || follows(next(bad)) && follows(last(bad))) }
    od
}
