/*
 * The doubt of a master's offset after a flight of steps: see clock/src/master/source.rs. `late.pml` takes it for
 * a region's blindness, so it must hold the offset's true error. It must not grow with the number of steps either.
 *
 * A sample is a middle and a bound, and the source's time is anywhere within that. A sample that meets the last one
 * shows no step. Any number of steps may hide between two that are booked, one before the first, and one after the last.
 * With DRIFT, the counter may also gain or lose between two steps. With BOOKINGS, something else moves the offset.
 *
 * Left out: the samples taken together, which only show a step sooner.
 */
#define SAMPLES 5
#define abs(a) ((a) < 0 -> -(a) : (a))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

/* The source's time plus the offset, less the master's right time. */
short wrong;
/* The last sample, and the one that showed the last step. Their middles are counted from the source's time. */
short known, ended;
byte known_bound = 1, ended_bound, drift;
byte doubt, most, missed, samples, unbooked_samples;
bool has_stairs, has_booked, is_plain = true;
short by, middle;
byte bound;
hidden short step, error;

inline book_a_stair() {
    error = known_bound + bound;
    if
    :: has_stairs ->
#ifndef FORGETS_WHAT_HID
        most = most + abs(middle - ended - step);
#endif
#ifndef FORGETS_THE_DRIFT
        most = most + drift;
#endif
#ifndef FORGETS_A_WIDER_SAMPLE
        most = most + 4 * max(bound - ended_bound, 0);
#endif
        skip
    :: else ->
#ifdef FORGETS_THE_ENDS
        most = doubt + error
#else
        most = doubt + error + max(2 * error, missed)
#endif
    fi;
    wrong = wrong - step;
#ifdef DOUBTS_ADD_UP
    doubt = doubt + error;
#else
    doubt = min(doubt + error, most);
#endif
    ended = middle; ended_bound = bound; drift = 0; unbooked_samples = 0;
    has_stairs = true; has_booked = true
}

active proctype master() {
    select (known : -1 .. 1);
end:
    do
    :: atomic { samples < SAMPLES ->
        if :: by = 0 :: by = 2 :: by = 4 :: by = -4 :: by = 12 fi;
        if :: bound = 1 :: has_stairs -> bound = 2 fi;
        if :: middle = -bound :: middle = bound fi;
        known = known - by; ended = ended - by; wrong = wrong + by; step = middle - known;
        if
        :: abs(step) > known_bound + bound -> d_step { book_a_stair() }
        :: else ->
            /* Only one step hides before the flight. */
            samples = (!has_stairs && (has_booked || unbooked_samples > 0) -> SAMPLES : samples);
            /* Only one hides after it, and in no wider sample. Otherwise nothing is claimed until the next is booked. */
            unbooked_samples = unbooked_samples + (bound > ended_bound && has_stairs -> 2 : 1);
            missed = max(missed, 2 * (known_bound + bound)); is_plain = false
        fi;
        d_step {
            known = middle; known_bound = bound; is_plain = is_plain && bound == 1; samples++; by = 0; middle = 0; bound = 0;
            assert(!has_stairs || unbooked_samples > 1 || drift > 0 || abs(wrong) <= most);
            assert(!is_plain || doubt <= 3 * 2)
        }
    }
#ifdef DRIFT
    :: atomic { has_stairs && drift == 0 && samples < SAMPLES ->
        if :: by = 2 :: by = -2 fi;
        known = known + by; ended = ended + by; known_bound = known_bound + 2; drift = 2; is_plain = false; by = 0
    }
#endif
#ifdef BOOKINGS
    :: atomic { has_stairs && unbooked_samples == 0 && samples < SAMPLES ->
        if :: wrong = wrong + 3 :: wrong = wrong - 3 fi;
        doubt = doubt + 3; is_plain = false; samples++;
#ifndef ANY_BOOKING_IS_A_STAIR
        has_stairs = false
#endif
    }
#endif
    od
}
