/*
 * Which regions a reply waits for, and which may stamp by their own clock. It is `crates/clock/src/master/leases.rs`.
 *
 * Region 0 confirms transfers, and the last region, S, stamps. Clocks part at will and never go back, so none appears here.
 * S is in order if region 0 waits for the clock of S, or for one that S stamps above.
 *
 * A region *lists* S while it may have granted S a lease. Its report says whether it lists S, and grants it. Any report may
 * be lost, and one that arrives is used for L ticks after it was asked for, however late it came. Region 0 goes by the
 * reports of any quorum. A region's process may restart, and then knows only what is on its disk.
 *
 * With CHANGE the two ends have different cluster files, of which one lacks one region. With TIE half of the regions
 * are a quorum if region 0 is among them.
 */
#ifndef R
#define R 3
#endif
#define S (R - 1)
#define L 2
#define ALL ((1 << R) - 1)
#define has(set, r) ((set) >> (r) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#if defined(ANY_REGION_ALONE)
#define is_quorum(set, of) true
#elif defined(TIE)
#define is_quorum(set, of) (2 * count((set) & (of)) + has(set, 0) > count(of))
#else
#define is_quorum(set, of) (2 * count((set) & (of)) > count(of))
#endif
#define down(it) it = ((it) > 0 -> (it) - 1 : 0)

/* At each region but S: for how long it still counts S, and for how long a report that left S out may be in use. */
byte counted[R], omitted[R];
bool is_listed[R], is_on_disk[R];
/* For how long region 0 and S may use the report that they have of each region, and what that says. */
byte writer_life[R], stamper_life[R];
bool lists[R], grants[R];
/* The regions in their cluster files. */
byte writer_knows = ALL, stamper_knows = ALL;
byte r, writer, stamper, waited, above;
bool is_held;

/* For any quorum of reports that each of them may go by. */
inline check() {
    for (writer : 1 .. ALL) {
        for (stamper : 1 .. ALL) {
            is_held = has(writer, 0) && has(stamper, S) && is_quorum(writer, writer_knows) && is_quorum(stamper, stamper_knows);
            waited = writer; above = 1 << S;
            for (r : 0 .. S) {
                is_held = is_held && (!has(writer, r) || writer_life[r] > 0 && has(writer_knows, r));
                is_held = is_held && (!has(stamper, r) || r == S || stamper_life[r] > 0 && has(stamper_knows, r));
#ifdef HEEDS_ONLY_ITS_OWN_LIST
                waited = waited | (r == 0 && lists[r]) << S;
#else
                waited = waited | (has(writer, r) && lists[r]) << S;
#endif
#ifndef STAMPS_BY_ITS_OWN_CLOCK
                above = above | (has(stamper, r) && !grants[r]) << r
#endif
            }
            assert(!is_held || (waited & above) != 0)
        }
    }
    writer = 0; stamper = 0; waited = 0; above = 0; is_held = false
}

active proctype world() {
#ifdef CHANGE
    select (r : 1 .. S);
    if :: writer_knows = ALL - (1 << r) :: r < S -> stamper_knows = ALL - (1 << r) fi;
#endif
    do
    :: atomic {
        select (r : 0 .. S);
        if
        :: r == 0 -> d_step {
            for (r : 0 .. S) {
                down(counted[r]); down(omitted[r]); down(writer_life[r]); down(stamper_life[r]);
                lists[r] = lists[r] && writer_life[r] > 0; grants[r] = grants[r] && stamper_life[r] > 0
            }
            skip
        }
        /* It hears S, saves that once no report without S is in use, and leaves S out once the disk has forgotten it. */
        :: r < S -> counted[r] = L; omitted[r] = (is_listed[r] -> omitted[r] : L); is_listed[r] = true
#ifdef GRANTS_AT_ONCE
        :: r < S && counted[r] > 0 -> is_on_disk[r] = true
#else
        :: r < S && counted[r] > 0 && omitted[r] == 0 -> is_on_disk[r] = true
#endif
        :: r < S && counted[r] == 0 -> is_on_disk[r] = false
#if defined(LEAVES_OUT_THE_SILENT)
        :: r < S -> is_listed[r] = false; is_on_disk[r] = false; counted[r] = 0; omitted[r] = 0
#elif defined(OMITS_BEFORE_THE_DISK)
        :: r < S && counted[r] == 0 -> is_listed[r] = false; omitted[r] = 0
#else
        :: r < S && counted[r] == 0 && !is_on_disk[r] -> is_listed[r] = false; omitted[r] = 0
#endif
        /* A restart. */
#ifdef A_RESTART_FORGETS
        :: r < S -> is_listed[r] = false; is_on_disk[r] = false; counted[r] = 0; omitted[r] = 0
#else
        :: r < S -> is_listed[r] = is_on_disk[r]; counted[r] = (is_on_disk[r] -> L : 0); omitted[r] = 0
#endif
        :: writer_life[r] = L; lists[r] = is_listed[r]
        :: r < S ->
            grants[r] = is_on_disk[r] && counted[r] > 0;
#ifdef OUTLASTS_THE_COUNT
            stamper_life[r] = L
#else
            stamper_life[r] = (grants[r] -> counted[r] : L)
#endif
        :: skip
        fi;
        skip; d_step { check(); r = 0 }
    }
    od
}
