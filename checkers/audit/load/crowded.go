package load

// The crowded load has many requests meet on few wallets. One wallet at a time is the favourite: it is
// paid and read by all, so a front may let its readers share a question. A few thin wallets are asked
// for far more than they hold. And there are enough sleepers that a group's totals take several pages.

import (
	"math/rand/v2"

	"meridian/checkers/audit/record"
)

const (
	popularFirst   = 30_000
	popularWallets = 2_000
	// Wallets this far apart meet in a table whose size is a power of two up to it.
	twinGap      = 1024
	readsInBurst = 12

	thinFirst   = 40_000
	thinWallets = 12

	sleeperFirst    = 100_000
	sleeperOpenings = 20
	sleepersInOne   = 12_000
)

func crowdedFounding() []record.Event {
	open := func(first, count uint64, terms record.Terms) record.Event {
		return record.Event{Op: record.OpOpen, Wallets: span(first, count), Terms: terms}
	}
	opens := []record.Event{
		open(popularFirst, popularWallets, record.Terms{Currency: "EUR", Opening: 1_000_000}),
		open(thinFirst, thinWallets, record.Terms{Currency: "EUR", Opening: 2 * coin}),
	}
	// Terms and currencies alternate, so that a total cannot be had by multiplying.
	for i := range uint64(sleeperOpenings) {
		terms := record.Terms{Currency: []string{"SEK", "NOK"}[i%2], Opening: 1000 + int64(i)}
		opens = append(opens, open(sleeperFirst+i*sleepersInOne, sleepersInOne, terms))
	}
	return opens
}

func popular() uint64 { return popularFirst + rand.N[uint64](popularWallets) }
func thin() uint64    { return thinFirst + rand.N[uint64](thinWallets) }

// payFavourite changes its balance so often that an answer for any other timestamp is wrong.
func (l *Load) payFavourite() {
	favourite := l.Favourite.Load()
	if payer := popular(); payer != favourite {
		l.offer(among([]uint64{payer, favourite}), true, chance(0.7))
	}
}

// readFavourite sends one node a burst of reads that differ in little: in what else they name, in
// whether they wait, or in a nanosecond.
func (l *Load) readFavourite() {
	node, favourite, other := l.cluster.Any(), l.Favourite.Load(), l.snapshot(record.OpRead)
	for range readsInBurst {
		e := record.Event{Op: record.OpRead}
		if chance(0.4) {
			if e = other; e.At == record.AtTimestamp {
				e.Nanos += rand.N[int64](2)
			}
		}
		switch p := rand.Float64(); {
		case p < 0.3:
			e.Wallets = []uint64{favourite}
		case p < 0.6:
			e.Wallets = []uint64{crowd(), favourite}
		case p < 0.8: // Often blocked, so that an unblocked read moves back after it has asked.
			e.Wallets = []uint64{favourite, thin()}
		case p < 0.9:
			e.Wallets = []uint64{favourite + twinGap}
		case p < 0.98:
			e.Wallets = []uint64{thinFirst, merchant}
		default:
			e.Wallets = []uint64{favourite, neverOpened}
		}
		l.sendTo(node, e, true, nil)
	}
}

// squeezeThin moves amounts of which some can be paid at once, some after a wait, and some never.
func (l *Load) squeezeThin() {
	w := distinct(4, thin)
	amount := func() int64 { return 1 + rand.N[int64](coin<<rand.N(3)) }
	a, b := amount(), amount()
	leg := func(wallet uint64, change int64) record.Leg { return record.Leg{Wallet: wallet, Change: change} }
	var t *record.Transfer
	switch p := rand.Float64(); {
	case p < 0.55:
		t = ofLegs(leg(w[0], -a), leg(w[1], a))
	case p < 0.75:
		t = ofLegs(leg(w[0], -a), leg(w[1], a), leg(w[2], -b), leg(w[3], b))
	default: // Its owner can pay, and has only a guest's debit to wait for.
		dealer := popular()
		t = ofLegs(leg(w[0], -a), leg(w[1], a), leg(dealer, -1), leg(merchant, 1))
		t.Owner = dealer
	}
	l.offer(t, true, true)
}

// stirSleepers moves money between pages of the totals, within one currency.
func (l *Load) stirSleepers() {
	parity := rand.N[uint64](2)
	sleeper := func() uint64 {
		return sleeperFirst + (2*rand.N[uint64](sleeperOpenings/2)+parity)*sleepersInOne + rand.N[uint64](sleepersInOne)
	}
	w, amount := distinct(2, sleeper), 1+rand.N[int64](500)
	l.try(l.intend(ofLegs(record.Leg{Wallet: w[0], Change: -amount}, record.Leg{Wallet: w[1], Change: amount}), false), true, 2)
}
