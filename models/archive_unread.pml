/* While the store is down, replicas that have fallen behind replace their history with unread copies.
 * See `may_take_unread` in crates/store/src/book/replacing.rs.
 *
 * Each first finds a third voter that keeps objects of its own. archive_moves.pml takes that question and the
 * install as one step. Here they are apart: some replica must still keep its own, in case the source's are bad.
 * The source is left out, so these are the other two of three voters.
 */
bool has_copy[2], may_be_replaced[2];

#define OTHER (1 - _pid)

active [2] proctype replica() {
    do
    :: !has_copy[_pid] ->
#ifndef ASKS_FIRST
        may_be_replaced[_pid] = true;
#endif
        if
        :: !has_copy[OTHER] && !may_be_replaced[OTHER] ->
#ifdef ONLY_WHILE_IT_ASKS
            may_be_replaced[_pid] = false;
#else
            may_be_replaced[_pid] = true;
#endif
            if
            :: has_copy[_pid] = true; assert(!has_copy[OTHER])
            :: true  /* It restarts instead. */
            fi
        :: true  /* It hears no yes. */
        fi;
        may_be_replaced[_pid] = false
    od
}
