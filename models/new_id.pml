/*
 * A node's replica goes on under a new id, with its files. An id is the index of the entry that added it.
 * A write-off cuts the log, so a later id can be lower. The replica goes by a report, which may be from any
 * earlier moment: one that was written off, and is started again, reports what it knew then.
 *
 * Every entry here is committed, and each write-off has a term of its own.
 */

#define ENTRIES 5
#define WRITE_OFFS 2

typedef Log { byte length, terms[ENTRIES + 1], ids[ENTRIES + 1] } /* The node's id from each entry on, or 0. */
Log group, ours;
byte term, kept[WRITE_OFFS + 1]; /* The end of the survivor's log at each write-off. */
byte id;

/* The report. */
byte its_term, its_length, its_id;

hidden byte i, is_given_up, is_since, is_prefix, next;

#define end_of(log) (log.terms[log.length] * 8 + log.length)
#define present_id group.ids[group.length]
#define our_term ours.terms[ours.length]
/* It has the entry that added it, and one of the present term. */
#define is_counted_on (id == present_id && our_term == term && ours.length >= id)
#define is_fresh (its_term == term && its_length == group.length)

inline append(new_id) {
    next = new_id; group.length++; group.terms[group.length] = term; group.ids[group.length] = next
}

inline compare() {
    is_prefix = ours.length <= group.length;
    for (i : 1 .. ENTRIES) { is_prefix = is_prefix && (i > ours.length || ours.terms[i] == group.terms[i]) }
}

inline quarantine() {
    for (i : 1 .. ENTRIES) { ours.terms[i] = 0 }
    ours.length = 0; id = 0
}

#define TAKE_OVER(keep) \
    d_step { term < WRITE_OFFS && keep <= group.length && group.terms[keep] == term -> \
        for (i : keep + 1 .. ENTRIES) { group.terms[i] = 0; group.ids[i] = 0 }; \
        group.length = keep; term++; kept[term] = end_of(group); append(present_id) }

active proctype run_all() {
end:
    do
    :: d_step { group.length < ENTRIES -> append(present_id) }
    :: d_step { group.length < ENTRIES -> append((present_id -> 0 : group.length + 1)) }
    :: TAKE_OVER(0)
    :: TAKE_OVER(1)
    :: TAKE_OVER(2)
    :: TAKE_OVER(3)
    :: d_step { !id && present_id -> id = present_id }
    /* An append. One that overrules a commit sends the replica into quarantine. */
    :: d_step { id && id == present_id ->
            compare();
            if
            :: !is_prefix -> quarantine()
            :: is_prefix && ours.length < group.length -> ours.length++; ours.terms[ours.length] = group.terms[ours.length]
            :: else
            fi }
    :: d_step { its_term = term; its_length = group.length; its_id = present_id }
    :: d_step { id && its_id && its_id != id ->
            is_given_up = false; is_since = false;
            for (i : 1 .. its_term) {
                is_given_up = is_given_up || end_of(ours) > kept[i] && our_term < i;
#ifdef ANY_LOWER_ID
                is_since = true
#elif defined(ONLY_IDS_SINCE_THE_WRITE_OFF)
                is_since = is_since || our_term < i && kept[i] % 8 < its_id
#else
                is_since = is_since || our_term < i
#endif
            }
            compare();
            if
#ifndef GIVEN_UP_LOG_IS_KEPT
            :: is_given_up -> assert(!is_counted_on); quarantine()
#else
#define is_given_up false
#endif
            :: !is_given_up && (
#ifndef NO_LOWER_ID
                    its_id < id && is_since ||
#endif
#ifndef ANY_REPORT_COUNTS
                    its_term >= our_term &&
#endif
                    its_id > id && its_length >= ours.length) ->
                assert(!is_counted_on);
                assert(!is_fresh || is_prefix);
                id = its_id
            :: else -> assert(!is_fresh) /* Or it would ignore its leader for ever. */
            fi }
    od
}
