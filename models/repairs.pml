/*
 * The repairs of earlier releases' data, as in commit/src/leader/repair/repairs.rs.
 *
 * A group has two pages of holds and two pages of a peer's journal to read, and any of them may show damage.
 * An earlier release's Prepare is still open, and may take a hold on the first page below zero. The leader reads
 * ahead of its log. When it is replaced, any prefix of its records has committed, and its memory is gone.
 *
 * Checked: a replica counts holds apart for as long as any damage is unlogged. The review passes a page only
 * once the peer has marked what was lost of it. Draws go on when it ends, and by then every lost draw counts.
 */

#define PAGES 2
mtype = { Found, Scanned, LostDraw, Reviewed };
chan log = [4] of { mtype, byte };

bool damaged[PAGES], lost[PAGES], old_prepare = true;
/* What the log has applied, and what the peer's has. */
bool found[PAGES], counted[PAGES], marked[PAGES];
byte scanned, reviewed;
/* The leader's memory. With `naming`, its next question names losses of the page before. */
byte scanning, asking;
bool naming;

#define has_room (len(log) < 3)
#ifdef SCAN_BESIDE_OLD_PREPARE
#define may_scan true
#else
#define may_scan (!old_prepare)
#endif
#define is_known(p) (!damaged[p] || found[p])
#define is_settled(p) (!lost[p] || counted[p] && marked[p])

active proctype group() {
    mtype kind;
    byte page;
    atomic {
        for (page : 0 .. PAGES - 1) {
            if :: damaged[page] = true :: skip fi;
            if :: lost[page] = true :: skip fi
        }
        page = 0
    }
end:
    do
    :: atomic { old_prepare -> old_prepare = false; if :: damaged[0] = true :: skip fi }
    :: atomic { scanning < PAGES && has_room && may_scan ->
#ifdef PROGRESS_COMES_FIRST
        log!Scanned, scanning + 1;
#endif
        if :: damaged[scanning] -> log!Found, scanning :: else fi;
#ifndef PROGRESS_COMES_FIRST
        log!Scanned, scanning + 1;
#endif
        scanning++ }
    /* The peer logs what the question names, and answers with the next page. The last question has none. */
    :: atomic { asking <= PAGES && has_room ->
        if :: naming -> marked[asking - 1] = true :: else fi;
        naming = asking < PAGES && lost[asking];
        if :: naming -> log!LostDraw, asking :: else fi;
#ifdef PAGE_IS_PASSED_AT_ONCE
        log!Reviewed, (asking < PAGES -> asking + 1 : PAGES);
#else
        log!Reviewed, asking;
#endif
        asking++ }
    :: atomic { log?kind, page ->
        if
        :: kind == Found -> found[page] = true
        :: kind == Scanned -> scanned = page
        :: kind == LostDraw -> counted[page] = true
        :: kind == Reviewed -> reviewed = page
        fi;
        kind = 0; page = 0 }
    :: atomic { do :: log?_, _ :: empty(log) -> break od; scanning = scanned; asking = reviewed; naming = false }
    :: assert(scanned < PAGES || is_known(0) && is_known(1))
    :: assert(reviewed < PAGES || is_settled(0) && is_settled(1))
#ifdef REACH
    :: assert(!(scanned == PAGES && reviewed == PAGES && found[1] && counted[1]))
#endif
    od
}
