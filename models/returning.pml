/*
 * A written-off disk that becomes its group's survivor, as in commit/src/leader/repair/histories.rs.
 *
 * One write-off has taken a transfer from its owner's group and its payee's. The payee's group then has the loss 1,
 * and not the leg. At any time it may be written off again. Its survivor is of the same history, or is the disk
 * that has the leg and lacks that loss. Either group may be written off once more, to any state that it has had since.
 * An answer can arrive after its history has been written off. The operator may resume the payee's group while it
 * waits. The caller sends the transfer again at any time.
 *
 * With OLD_RELEASE, all that may first happen under a release that records nothing. After the upgrade the owner
 * relists: a payee with no loss answers once, and any other twice.
 *
 * Checked: the payee's group never prepares the transfer while it has its leg.
 */

/* The payee's group. `losses` is a set. */
bool has_leg, awaits_owner, is_resumed;
byte losses = 1, last_loss = 1;
/* Its answer on the way. */
bool is_answering, answer_has_leg;
byte answer_losses, answer_last;
/* The owner's group. `known` is the payee's last loss as of its last answer. A later loss of its
 * own makes it ask only for what is newer than the transfer. */
bool awaits_payee = true, lists_from_first = true, is_marked, is_attempting, has_gone_back;
byte known;
bool old_marked, old_lists = true;
byte old_known;

#ifdef OLD_RELEASE
bool is_old = true;
#else
#define is_old false
#endif
/* The payee may answer before its first write-off, which takes the leg. */
#ifdef NO_LOSS_YET
#define FIRST has_leg = true; losses = 0; last_loss = 0
#else
#define FIRST skip
#endif

inline compare(theirs) {
    if
    :: known != 0 && (theirs & known) == 0 -> known = 0; awaits_payee = true; lists_from_first = true; is_answering = false; parted = true
    :: else -> parted = false
    fi
}

active proctype groups() {
    bool parted;
    atomic { FIRST };
end:
    do
    :: atomic { awaits_payee && !is_answering ->
        is_answering = true; answer_has_leg = has_leg && lists_from_first; answer_losses = losses; answer_last = last_loss }
    :: atomic { is_answering ->
#ifndef ANSWER_IS_NOT_COMPARED
        compare(answer_losses);
#endif
        if
        :: parted
        :: else ->
            is_marked = is_marked || answer_has_leg;
            /* The first page records the history, and the last ends the wait. */
#ifndef LAST_PAGE_IS_FIRST
            if :: known == answer_last -> awaits_payee = false; lists_from_first = false :: else fi;
#else
            awaits_payee = false; lists_from_first = false;
#endif
            known = (is_old -> 0 : answer_last);
            if :: is_old -> awaits_payee = false; lists_from_first = false :: else fi
        fi;
        is_answering = false; parted = false }
    /* The owner answers the payee's last question once its attempts have ended. */
    :: atomic { awaits_owner ->
#ifndef QUESTION_IS_NOT_COMPARED
        compare(losses);
#endif
        if
#ifdef ANSWER_BESIDE_OPEN_ATTEMPT
        :: true -> awaits_owner = false
#else
        :: !is_attempting -> awaits_owner = false
#endif
        :: skip
        fi;
        parted = false }
    :: atomic { last_loss < 4 ->
        last_loss = (last_loss -> last_loss * 2 : 1); awaits_owner = true; is_resumed = false;
        if
        :: losses = losses | last_loss; has_leg = has_leg && last_loss != 1
        :: losses = last_loss; has_leg = true
        fi }
    :: atomic { awaits_owner -> is_resumed = true }
    :: atomic { old_marked = is_marked; old_lists = lists_from_first; old_known = known }
    :: atomic { !has_gone_back -> has_gone_back = true;
        is_marked = old_marked; lists_from_first = old_lists; known = old_known; is_attempting = false; is_answering = false; awaits_payee = true }
#ifdef OLD_RELEASE
    /* The upgrade restarts every leader. Its record is in every state that the owner goes back to, or is logged again. */
    :: atomic { is_old -> is_old = false; is_answering = false;
#ifndef NO_RELISTING
        awaits_payee = true; lists_from_first = true; old_lists = true
#endif
        }
#endif
    :: atomic { !is_old && !awaits_payee && !is_marked -> is_attempting = true }
    :: atomic { is_attempting -> is_attempting = false }
#ifdef RESUMED_GROUP_PREPARES
    :: atomic { is_attempting && (!awaits_owner || is_resumed) -> assert(!has_leg) }
#else
    :: atomic { is_attempting && !awaits_owner -> assert(!has_leg) }
#endif
#ifdef REACH
    :: assert(!(is_marked && !awaits_payee && !awaits_owner && old_known == 1))
#endif
    od
}
