package load

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/record"
)

// Every wallet starts within a few transfers of its limit, so that declines are common and a wrong
// order shows. Latecomers are opened during the run, in a currency of their own.
const (
	hotWallets   = 8 // Numbered from 1.
	issuer       = hotWallets + 1
	merchant     = issuer + 1
	crowdFirst   = merchant + 1
	crowdWallets = 5000
	lateFirst    = 1 << 40
	neverOpened  = 1 << 50
)

func chance(p float64) bool { return rand.Float64() < p }

// RisingIDs has ids begin with the time. An archive then keeps nothing of old ones on the nodes.
var RisingIDs bool

func idHigh() uint64 {
	if RisingIDs {
		return uint64(time.Now().UnixMilli())
	}
	return rand.Uint64()
}

func hot() uint64   { return 1 + rand.N[uint64](issuer) }
func crowd() uint64 { return crowdFirst + rand.N[uint64](crowdWallets) }

func span(first, count uint64) (wallets []uint64) {
	for i := range count {
		wallets = append(wallets, first+i)
	}
	return wallets
}

func founding() []record.Event {
	open := func(wallets []uint64, opening, limit int64) record.Event {
		return record.Event{Op: record.OpOpen, Wallets: wallets, Terms: record.Terms{Currency: "EUR", Opening: opening, Limit: limit}}
	}
	return []record.Event{open(span(1, hotWallets), 50, 0), open(span(issuer, 1), 0, 100), open(span(merchant, crowdWallets+1), 100, 0)}
}

// latecomer is a wallet that has just been opened, or soon will be.
func (l *Load) latecomer() uint64 {
	return lateFirst + max(l.latecomers.Load()+2, 8) - rand.N[uint64](8)
}

func distinct(count int, draw func() uint64) (wallets []uint64) {
	for len(wallets) < count {
		if wallet := draw(); !slices.Contains(wallets, wallet) {
			wallets = append(wallets, wallet)
		}
	}
	return wallets
}

func (l *Load) newTransfer() *record.Transfer {
	legs := 2
	if chance(0.3) {
		legs += 1 + rand.N(3)
	}
	switch p := rand.Float64(); {
	case p < l.hotShare():
		return among(distinct(legs, hot))
	case p > 0.9995:
		return among(distinct(100, crowd))
	case p > 0.995:
		return among(distinct(2, l.latecomer))
	case p > 0.98: // The merchant pays out, and is often short of funds.
		t := among([]uint64{merchant, crowd()})
		t.Legs[0].Change, t.Legs[1].Change = -400, 400
		return t
	case p > 0.85:
		return among(append(distinct(legs-1, crowd), merchant))
	}
	return among(distinct(legs, crowd))
}

// among has the first wallet pay, the last be paid, and the rest do either.
func among(wallets []uint64) *record.Transfer {
	t := &record.Transfer{Identity: record.Identity{High: idHigh(), Low: rand.Uint64()}}
	var sum int64
	for i, wallet := range wallets[:len(wallets)-1] {
		change := -1 - rand.N(max(120/int64(len(wallets)), 2))
		if i > 0 && sum-change < 0 && chance(0.5) {
			change = -change
		}
		t.Legs, sum = append(t.Legs, record.Leg{Wallet: wallet, Change: change}), sum+change
	}
	t.Legs = append(t.Legs, record.Leg{Wallet: wallets[len(wallets)-1], Change: -sum})
	slices.SortFunc(t.Legs, func(a, b record.Leg) int { return cmp.Compare(a.Wallet, b.Wallet) })
	if t.Owner = client.DefaultOwner(t.Legs); chance(0.2) {
		t.Owner = wallets[rand.N(len(wallets))]
	}
	if chance(0.1) {
		t.Reference = "order"
	}
	if chance(0.1) && wallets[0] < lateFirst {
		t.Currency = "EUR"
	}
	return t
}

// Everywhere is a transfer that cannot be declined, with so many legs that it all but surely needs each of 64 groups.
func Everywhere() *record.Transfer {
	var legs []record.Leg
	for i, wallet := range distinct(600, crowd) {
		legs = append(legs, record.Leg{Wallet: wallet, Change: int64(i%2*2 - 1)})
	}
	return as(record.Operation{Kind: record.Pay, Privileged: true}, ofLegs(legs...))
}

// Between is a plain transfer between two wallets of the crowd, which are numbered from 11 to 5010.
func Between(payer, payee uint64) *record.Transfer { return among([]uint64{payer, payee}) }

func clone(t *record.Transfer) *record.Transfer {
	other := *t
	other.Legs = slices.Clone(t.Legs)
	return &other
}

// rival has t's id and something else changed. With another owner it is no conflict.
func rival(t *record.Transfer) *record.Transfer {
	other := clone(t)
	switch kind := rand.N(4); {
	case kind == 0 && len(t.Keys) > 0:
		other.Keys = t.Keys[1:]
	case kind == 0:
		other.Reference += "!"
	case t.Operation != nil:
		op := *t.Operation
		op.ValidUntil = cmp.Or(op.ValidUntil, 1<<62) + int64(time.Second)
		other.Operation = &op
	case kind == 1:
		other.Owner = t.Legs[rand.N(len(t.Legs))].Wallet
	case kind == 2 && t.Owner < sleeperFirst: // From there on, wallets have other currencies than the crowd.
		// Only the owner is shared, so the two meet on no other shard.
		other = among(slices.Compact([]uint64{crowd(), t.Owner}))
		if other.Identity = t.Identity; len(other.Legs) < 2 {
			return t
		}
	default:
		for i := range other.Legs {
			other.Legs[i].Change *= 2
		}
	}
	return other
}

// spoil returns an invalid request with the identity of t, which is between two of the crowd.
func spoil(t *record.Transfer) record.Event {
	bad := clone(t)
	payee := &bad.Legs[0]
	if payee.Wallet == t.Owner {
		payee = &bad.Legs[1]
	}
	ways := []struct {
		kind  string
		apply func()
	}{
		{"UNBALANCED", func() { payee.Change++ }},
		{"MOVES_NOTHING", func() { bad.Legs[0].Change, bad.Legs[1].Change = 0, 0 }},
		{"REPEATED_WALLET", func() { payee.Wallet = t.Owner }},
		{"OWNER_NOT_A_LEG", func() { bad.Owner = issuer }},
		{"REFERENCE_TOO_LONG", func() { bad.Reference = strings.Repeat("x", 141) }},
		{"CURRENCY_CODE", func() { bad.Currency = "eur" }},
		{"WRONG_CURRENCY", func() { bad.Currency = "CHF" }},
	}
	way := ways[rand.N(len(ways))]
	way.apply()
	return record.Event{Op: record.OpTransfer, Transfer: bad, Expect: way.kind}
}

// snapshot picks what a read is to see. Most timestamps are near the present, where it is hard.
func (l *Load) snapshot(op record.Op) record.Event {
	e, now := record.Event{Op: op}, l.cluster.Now()
	switch p := rand.Float64(); {
	case p < 0.4:
	case p < 0.5:
		e.At = record.Leased
	case p < 0.6:
		e.At, e.Nanos = record.Stale, rand.N(int64(time.Second)>>rand.N(10))
	case p < 0.7:
		e.At = record.Unblocked
	case p < 0.75: // On a commit, or just below it.
		e.At, e.Nanos = record.AtTimestamp, l.lastStamp.Load()-rand.N[int64](2)
	case p < 0.8:
		e.At, e.Nanos = record.AtTimestamp, now+rand.N(int64(time.Second)>>rand.N(10))
	case p < 0.85:
		e.At, e.Nanos = record.AtTimestamp, l.founded+rand.N(now-l.founded)
	default:
		e.At, e.Nanos = record.AtTimestamp, max(l.founded, now-rand.N(int64(time.Second)>>rand.N(12)))
	}
	return e
}

func (l *Load) newRead() record.Event {
	e := l.snapshot(record.OpRead)
	switch p := rand.Float64(); {
	case p < 0.2:
		e.Wallets = distinct(1+rand.N(issuer), hot)
	case p < 0.3:
		e.Wallets = []uint64{crowd(), merchant}
	case p < 0.33:
		e.Wallets = []uint64{l.latecomer()}
	case p < 0.335:
		e.Wallets = []uint64{crowd(), neverOpened}
	case p < 0.35:
	default:
		for _, leg := range l.anIntent(true).Legs {
			e.Wallets = append(e.Wallets, leg.Wallet)
		}
	}
	return e
}

// readSettled asks for wallets that are likely to have transfers under way.
func (l *Load) readSettled() {
	wallets := []uint64{hot(), merchant, card()}
	if legs := l.anIntent(true).Legs; len(legs) > 0 {
		wallets = append(wallets, legs[0].Wallet, legs[len(legs)-1].Wallet)
	}
	l.send(record.Event{Op: record.OpSettled, At: record.Leased, Wallets: wallets}, false, nil)
}

// newPeriod is a statement or journal of about the given length.
func (l *Load) newPeriod(op record.Op, length time.Duration) record.Event {
	e, until := l.snapshot(op), l.cluster.Now()
	if e.At == record.AtTimestamp {
		until = e.Nanos
	}
	e.After = record.EndOf(until - rand.N(int64(length)))
	if op == record.OpStatement {
		e.Wallets = []uint64{[]uint64{hot(), crowd(), merchant, card()}[rand.N(4)]}
	}
	return e
}
