/* A group whose disks were all put back asks a peer what it has posted, before it sends that peer another attempt.
 *
 * The owner's log is reduced to its next serial, its one open attempt, and the serial from which the peer is unchecked.
 * A Prepare leaves before its Begin is committed, and may arrive at any time. Any leader may fail.
 *
 * What must hold: the owner sends the peer no attempt while that has posted one which the owner has lost.
 * And it never stops unless it has lost something.
 *
 * Left out: terms, so a failover skips the serials that were not committed. And a deposed peer, as in agreement.pml.
 */
#define N 4
#define NONE 9
#define UNSEEN 0
#define OPEN 1
#define POSTED 2
#define ABORTED 3

/* The owner's log, and its copy in the backup. */
byte next, open = NONE, unchecked = NONE;
byte old_next, old_open = NONE, old_unchecked = NONE;
/* Its leader. */
byte serial, proposed = NONE;
bit is_first, is_cleared;
bit has_lost;
/* Of each attempt. */
bit is_sent[N], is_committed[N], is_lost[N];
byte sent_watermark[N];
/* The peer. */
byte stage[N], watermark;
byte i;
bit is_known, is_undecided;

#ifdef BEGINS_BEFORE_THE_RECORD
#define MAY_BEGIN (!is_first && (unchecked == NONE || is_cleared))
#else
#define MAY_BEGIN (!is_first && unchecked == NONE)
#endif

inline peer(a) {
    if
    :: is_sent[a] && stage[a] == UNSEEN && a >= watermark ->
        stage[a] = OPEN; watermark = (sent_watermark[a] > watermark -> sent_watermark[a] : watermark)
    :: stage[a] == OPEN && is_committed[a] -> stage[a] = POSTED
    :: stage[a] == OPEN && a != open && a != proposed && (!is_committed[a] || is_lost[a]) -> stage[a] = ABORTED
    fi
}

active proctype groups() {
    do
    :: atomic { serial < N && open == NONE && proposed == NONE && MAY_BEGIN ->
        for (i : 0 .. N - 1) { assert(!(is_lost[i] && is_committed[i] && stage[i] != ABORTED)) }
#ifdef REACH
        assert(!has_lost);
#endif
        i = 0; is_sent[serial] = 1; sent_watermark[serial] = next; proposed = serial; serial++ }
    :: atomic { proposed != NONE -> open = proposed; next = proposed + 1; proposed = NONE;
        if :: is_cleared -> unchecked = NONE; is_cleared = 0 :: else fi }
    :: atomic { open != NONE && stage[open] == OPEN -> is_committed[open] = 1; open = NONE }
    :: atomic { open != NONE -> open = NONE }
    /* An attempt that the peer has no part in. */
    :: atomic { serial < N && proposed == NONE && !is_first -> serial++; next = serial }
    :: atomic { peer(0) } :: atomic { peer(1) } :: atomic { peer(2) } :: atomic { peer(3) }
    :: atomic { proposed = NONE; is_cleared = 0;
#ifdef ONLY_THE_FIRST_LEADER_ASKS
        unchecked = NONE;
#endif
        if :: is_first = 1 :: skip fi }
    :: atomic { !has_lost -> old_next = next; old_open = open; old_unchecked = unchecked }
    :: atomic { old_next < next ->
        for (i : old_next .. next - 1) { is_lost[i] = 1 }
        i = 0; next = old_next; open = old_open; unchecked = old_unchecked;
        proposed = NONE; is_cleared = 0; is_first = 1; has_lost = 1 }
    :: atomic { is_first -> is_first = 0;
#ifdef A_START_FORGETS_THE_LAST
        unchecked = next
#else
        unchecked = (unchecked == NONE -> next : unchecked)
#endif
        }
    :: atomic { !is_first && unchecked != NONE && !is_cleared ->
#ifndef IGNORES_THE_WATERMARK
        is_known = watermark > unchecked;
#endif
        /* It has forgotten what is below the watermark. */
        for (i : unchecked .. N - 1) {
            is_known = is_known || i >= watermark && stage[i] == POSTED;
#ifdef A_PREPARE_IS_A_LOSS
            is_known = is_known || stage[i] == OPEN;
#endif
#ifndef ANSWERS_BESIDE_OPEN_PREPARE
            is_undecided = is_undecided || stage[i] == OPEN
#endif
        }
        assert(!is_known || has_lost);
        is_cleared = !is_known && !is_undecided;
        i = 0; is_known = 0; is_undecided = 0 }
    :: atomic { is_cleared -> unchecked = NONE; is_cleared = 0 }
    od
}
