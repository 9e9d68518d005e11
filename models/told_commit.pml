/*
 * A commit that is learned from an election. A restored leader has given R a second entry at index 1, or R has the
 * first one or none. S has committed the first, and may have more entries of that term or of a later one.
 *
 * S asks for R's vote, or refuses R's request. Either message has S's commit as a term and an index, and names one entry
 * of S's log with its checksum. R drops a message whose named entry it has with another checksum.
 *
 * Or S reports to R's recovery. That names S's last entry too, and tells of the change of members at index 1, with its
 * checksum. Either entry may be such a change.
 */

#define NONE 0
#define FIRST 1
#define SECOND 2

byte entry, r_last, s_last, named;

init {
    bool is_refusal;
    if :: entry = NONE :: entry = FIRST :: entry = SECOND fi;
    if :: s_last = 1 :: s_last = 2 fi;
    if :: entry == NONE -> r_last = 0 :: entry != NONE -> r_last = 1 :: entry != NONE -> r_last = 2 fi;
    if :: is_refusal = true :: is_refusal = false fi;

#ifdef A_REFUSAL_NAMES_THE_END
    named = s_last;
#else
    named = (is_refusal -> 1 : s_last);
#endif
    bool has_named = named <= r_last;
    bool is_dropped = has_named && entry == SECOND;
#ifdef ANY_COMMIT_IS_TAKEN
    bool commits = !is_dropped && r_last >= 1;
#else
    bool commits = !is_dropped && has_named;
#endif
    assert(!commits || entry == FIRST);
    /* A candidate that is behind still learns from a refusal that its entry is committed. */
    assert(!(is_refusal && entry == FIRST) || commits);

    is_dropped = s_last <= r_last && entry == SECOND;
#ifdef ANY_CHANGE_WILL_DO
    commits = !is_dropped && entry != NONE;
#else
    commits = !is_dropped && entry != NONE && entry != SECOND;
#endif
    assert(commits == (entry == FIRST))
}
