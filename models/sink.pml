/*
 * The Kafka sink: the topic has each event once and in order, and the saved place is just after the last.
 *
 * A transaction has two events and then the place. A request to commit names only the producer's epoch, so one that
 * was given up and sent again can arrive during a later transaction of that epoch (KIP-890). Connections break, the
 * coordinator aborts at any time, and the sink crashes. A broker may tell a stale end of the cursors' topic.
 *
 * Left out: partitions, other sinks, and repeated records, which sequence numbers stop.
 */

#define EVENTS 4
#define EPOCHS 5

/* Committed, and the place before the last. */
byte topic, place, earlier_place;
/* The open transaction: the events above `open_from`, and a place. */
byte epoch, open_from, open_events, open_place;
/* The epoch of a request to commit that is still on its way. */
byte late;
/* The sink. */
byte own, at, sent;
bit has_sent_place, is_in_doubt, has_committed;

inline abort() { open_from = 0; open_events = 0; open_place = 0 }

inline commit() {
    if
    :: open_events > 0 -> assert(open_from == topic); topic = topic + open_events
    :: else
    fi;
    if
    :: open_place > 0 -> earlier_place = place; place = open_place
    :: else
    fi;
    assert(place == topic);
    abort()
}

inline forget() { sent = 0; has_sent_place = 0; is_in_doubt = 0; has_committed = 0 }

active proctype world() {
    do
    /* A new epoch, after a crash or any failure. The sink reads up to a marker that it has just written. */
    :: atomic { epoch < EPOCHS -> epoch++; own = epoch; abort(); forget();
        if
        :: at = place
#ifdef TRUSTS_THE_END
        :: at = earlier_place
#endif
#ifdef ERROR_MEANS_NO_PLACE
        :: at = 0
#endif
        fi
    }
    :: atomic { own > 0 && own == epoch && at < EVENTS && sent < 2 ->
        if
        :: open_events == 0 -> open_from = at + sent
        :: else
        fi;
        open_events++; sent++
    }
    :: atomic { own == epoch && sent == 2 && !has_sent_place -> open_place = at + 2; has_sent_place = 1 }
    /* The connection breaks, before or after the request has arrived, and the library sends it again. */
    :: atomic { has_sent_place && late == 0 -> late = own; is_in_doubt = 1 }
    :: atomic { own == epoch && has_sent_place && !has_committed -> commit(); has_committed = 1 }
    :: atomic { has_committed ->
        at = at + 2;
#ifndef KEEPS_ITS_EPOCH
        if
        :: is_in_doubt -> own = 0
        :: else
        fi;
#endif
        forget()
    }
    :: atomic { late > 0 ->
        if
        :: late == epoch -> commit()
        :: else
        fi;
        late = 0
    }
    /* The transaction has timed out. */
    :: atomic { open_events > 0 && epoch < EPOCHS -> epoch++; abort() }
    od
}
