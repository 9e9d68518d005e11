/* The second half of reconciling: commit/src/leader/repair/lost_legs.rs and shared_listing.rs.
 *
 * An owner has one attempt with a leg in a participant's group. A write-off takes that group back to any
 * earlier state. It then asks the owner for its confirmed transfers, and names those that it never posted.
 *
 * Checked: once the participant has reconciled, a confirmed transfer whose leg is gone is marked as half
 * applied, and no other ever is.
 */
mtype = { Unseen, Prepared, Posted, Open, Confirmed, Aborted };
mtype owner = Unseen, leg = Unseen;
bool voted, written_off, asked, came_after_begin, listed, in_page, named, marked, reconciled;

active proctype world() {
end:
    do
    :: atomic { owner == Unseen -> owner = Open }
    /* A group that goes on beside a stopped one prepares while it reconciles. */
    :: atomic { owner == Open && leg == Unseen && !voted -> leg = Prepared; voted = true }
    :: atomic { owner == Open && voted -> owner = Confirmed }
    :: atomic { owner == Open -> owner = Aborted }
    :: atomic { owner == Confirmed && leg == Prepared -> leg = Posted }
    :: atomic { !written_off -> written_off = true;
        if
        :: leg = Unseen
        :: leg == Posted -> leg = Prepared
        :: skip
        fi }
    :: atomic { written_off && !asked -> asked = true; came_after_begin = (owner != Unseen) }
    :: atomic { asked &&
#ifndef LIST_BESIDE_OPEN_ATTEMPT
        !(came_after_begin && owner == Open) &&
#endif
        !listed -> listed = true; in_page = (owner == Confirmed) }
    :: atomic { listed && !named && (!in_page || leg == Posted) -> reconciled = true }
    :: atomic { listed && in_page &&
#if defined(JUDGE_BESIDE_OPEN_PREPARE)
        leg != Posted ->
#elif defined(DEPOSED_JUDGES)
        true ->
#else
        leg == Unseen ->
#endif
        named = true }
    :: atomic { named -> marked = true }
    :: atomic {
#ifndef NO_LAST_QUESTION
        marked &&
#endif
        named -> reconciled = true }
    :: assert(!marked || owner == Confirmed && leg == Unseen)
    :: assert(!(reconciled && owner == Confirmed && leg == Unseen) || marked)
    od
}
