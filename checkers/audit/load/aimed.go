package load

// The aimed load takes the short ways through a commit, which requests to random nodes seldom do.
// Plain payments go to their owner's leader, which may then skip the witness. And wallets that hold
// next to nothing pass money round, so that debits meet credits which are not yet decided.

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/record"
)

const (
	richFirst   = 10_000
	richWallets = 900
	// A circle is a few wallets that deal only with each other. Its number picks its game.
	circleFirst = 20_000
	circles     = 24
	circleSize  = 4
	circleSpan  = 100
	// So large that what a rival moves to or from the crowd changes nothing.
	coin              = 100_000
	transfersInARound = 3
)

func aimedFounding() []record.Event {
	open := func(first, count uint64, opening int64) record.Event {
		return record.Event{Op: record.OpOpen, Wallets: span(first, count), Terms: record.Terms{Currency: "EUR", Opening: opening}}
	}
	opens := []record.Event{open(richFirst, richWallets, 1_000_000)}
	for number := range uint64(circles) {
		opens = append(opens, open(circleFirst+number*circleSpan, 3*circleSize, coin+coin/2))
	}
	return opens
}

func (l *Load) payPlainly() {
	rich := func() uint64 { return richFirst + rand.N[uint64](richWallets) }
	wallets := distinct(3, rich)
	for atHome := chance(0.6); atHome && (wallets[1]%l.cluster.Regions() != wallets[0]%l.cluster.Regions()); {
		wallets = distinct(3, rich)
	}
	switch p := rand.Float64(); {
	case p < 0.15:
		l.offer(l.newTransfer(), true, true)
	case p < 0.2:
		l.offer(among(distinct(2, l.latecomer)), true, true)
	case p < 0.35:
		l.offer(among(wallets), true, true)
	default:
		l.offer(among(wallets[:2]), chance(0.95), true)
	}
}

// circle is in one region for half of the numbers, and spread over them for the rest.
func circle(number uint64) (wallets []uint64) {
	stride := uint64(1)
	if number < circles/2 {
		stride = 3
	}
	for i := range uint64(circleSize) {
		wallets = append(wallets, circleFirst+number*circleSpan+i*stride)
	}
	return wallets
}

func (l *Load) passMoneyRound() {
	number := rand.N[uint64](circles)
	w := circle(number)
	rand.Shuffle(len(w), func(i, j int) { w[i], w[j] = w[j], w[i] })
	coins := (1 + rand.N[int64](2)) * coin
	leg := func(wallet uint64, change int64) record.Leg { return record.Leg{Wallet: wallet, Change: change} }
	pay := func(from, to uint64) *record.Transfer { return ofLegs(leg(from, -coins), leg(to, coins)) }
	var round []*record.Transfer
	switch number % 4 {
	case 0: // Ping-pong.
		round = append(round, pay(w[0], w[1]), pay(w[1], w[0]), pay(w[0], w[1]))
	case 1: // A chain.
		round = append(round, pay(w[0], w[1]), pay(w[1], w[2]), pay(w[2], w[3]))
	case 2: // Swaps, owned by a dealer or the payee, so that the debit is a guest's.
		for _, t := range []*record.Transfer{pay(w[0], w[1]), pay(w[1], w[0])} {
			dealer := richFirst + rand.N[uint64](richWallets)
			dealt := ofLegs(append(t.Legs, leg(dealer, -1), leg(merchant, 1))...)
			dealt.Owner = dealer
			round = append(round, dealt)
		}
		round = append(round, pay(w[1], w[2]))
		round[2].Owner = w[2]
	case 3: // A split bill, which often fails after its credit has been ridden on.
		bill := ofLegs(leg(w[0], -coin), leg(w[1], -coin), leg(w[2], 2*coin))
		round = append(round, bill, pay(w[2], w[3]), pay(w[3], w[0]))
	}
	for _, t := range round {
		l.offer(t, true, true)
	}
}

func ofLegs(legs ...record.Leg) *record.Transfer {
	slices.SortFunc(legs, func(a, b record.Leg) int { return cmp.Compare(a.Wallet, b.Wallet) })
	return &record.Transfer{Identity: record.Identity{Owner: client.DefaultOwner(legs), High: idHigh(), Low: rand.Uint64()}, Legs: legs}
}

func (l *Load) readCircle() {
	e := l.snapshot(record.OpRead)
	e.Wallets = circle(rand.N[uint64](circles))
	l.send(e, true, nil)
}

// misbehaveAtLeader has an invalid transfer tried in haste, and then uses its id again.
func (l *Load) misbehaveAtLeader() {
	t := among(distinct(2, crowd))
	l.sendTo(l.cluster.LeaderOf(t.Owner), spoil(t), true, func(*record.Event) { l.try(l.intend(t, true), true, 0) })
}
