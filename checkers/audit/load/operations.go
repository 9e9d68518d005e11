package load

// Operations come in races. Each race picks an instant, and sends operations to any nodes so that some
// are stamped just before it and some just after. Its wallets are few and thin, so races overlap.

import (
	"math/rand/v2"
	"time"

	"meridian/checkers/audit/record"
)

const (
	racesPerSecond = 30
	cardFirst      = 1 << 30
	cardWallets    = 64
	tokenFirst     = cardFirst + cardWallets // These hold a second currency.
	tokenWallets   = 8
	emptyFirst     = tokenFirst + tokenWallets // These are there to be closed.
	emptyWallets   = 1000
)

func operationsFounding() []record.Event {
	open := func(first, count uint64, currency string, opening int64) record.Event {
		return record.Event{Op: record.OpOpen, Wallets: span(first, count), Terms: record.Terms{Currency: currency, Opening: opening}}
	}
	return []record.Event{open(cardFirst, cardWallets, "GBP", 100), open(tokenFirst, tokenWallets, "USDC", 100), open(emptyFirst, emptyWallets, "GBP", 0)}
}

func card() uint64  { return cardFirst + rand.N[uint64](cardWallets) }
func token() uint64 { return tokenFirst + rand.N[uint64](tokenWallets) }

func pay(from, to uint64, amount int64) *record.Transfer {
	t := ofLegs(record.Leg{Wallet: from, Change: -amount}, record.Leg{Wallet: to, Change: amount})
	if chance(0.3) {
		t.Owner = to
	}
	return t
}

func as(op record.Operation, t *record.Transfer) *record.Transfer {
	if t.Operation = &op; op.Original.Owner != 0 {
		t.Owner = op.Original.Owner
	}
	return t
}

func amend(wallet uint64, op record.Operation) *record.Transfer {
	t := as(op, ofLegs())
	t.Owner = wallet
	return t
}

func setStatus(wallet uint64, status record.Status) *record.Transfer {
	return amend(wallet, record.Operation{Kind: record.SetStatus, Status: status})
}

type race struct {
	*Load
	instant          int64
	payer, shop, fee uint64
	amount           int64
}

func (l *Load) newRace(wallet func() uint64) race {
	w := distinct(3, wallet)
	return race{l, l.cluster.Now() + int64(20*time.Millisecond+rand.N(300*time.Millisecond)), w[0], w[1], w[2], 10 + rand.N[int64](50)}
}

func (l *Load) race() {
	r := l.newRace(card)
	oneOf(r.expiry, r.expiry, r.settlement, r.settlement, r.freeze, r.freeze, r.limit, r.close, r.deadline, r.deadline, r.refunds, r.exchange)()
}

func oneOf[T any](choices ...T) T { return choices[rand.N(len(choices))] }

// after does something once the instant is so long past.
func (r race) after(delay time.Duration, do func()) {
	r.underWay.Go(func() {
		time.Sleep(time.Duration(r.instant-r.cluster.Now()) + delay)
		do()
	})
}

// nearly is from 30 ms before the instant to 10 ms after it, and mostly much closer.
func nearly() time.Duration { return (10*time.Millisecond - rand.N(40*time.Millisecond)) >> rand.N(6) }

func (r race) now(t *record.Transfer) record.Identity {
	r.offer(t, chance(0.7), r.rates.Aimed > 0 && chance(0.7))
	return t.Identity
}

func (r race) near(all ...*record.Transfer) {
	for _, t := range all {
		r.after(nearly(), func() { r.now(t) })
	}
}

// look reads the payer at the instant and a nanosecond later, while that is still in the balance.
func (r race) look() {
	for _, at := range []int64{r.instant, r.instant + 1} {
		op := []record.Op{record.OpWallets, record.OpHolds}[rand.N(2)]
		r.after(nearly(), func() {
			r.send(record.Event{Op: op, Wallets: []uint64{r.payer}, At: record.AtTimestamp, Nanos: at}, false, nil)
		})
	}
}

func (r race) hold(outlasts time.Duration) record.Identity {
	op, t := record.Operation{Kind: record.Hold, ExpiresAt: r.instant + int64(outlasts)}, pay(r.payer, r.shop, r.amount)
	if chance(0.3) {
		op.ExpiresAt, op.ExpiresAfter = 0, max(1, op.ExpiresAt-r.cluster.Now())
	}
	if other := card(); chance(0.3) && other != r.payer && other != r.shop && other != r.fee {
		owner := t.Owner
		t = ofLegs(record.Leg{Wallet: r.payer, Change: -r.amount}, record.Leg{Wallet: other, Change: -3}, record.Leg{Wallet: r.shop, Change: r.amount + 3})
		t.Owner = owner
	}
	return r.now(as(op, t))
}

// part is often more than is left after another.
func (r race) part() int64 { return 2 + rand.N(r.amount-1) }

func (r race) capture(hold record.Identity) *record.Transfer {
	op, part := record.Operation{Kind: record.Capture, Original: hold}, r.part()
	if chance(0.25) {
		return as(op, ofLegs())
	}
	if op.KeepRest = chance(0.7); chance(0.5) {
		return as(op, pay(r.payer, r.shop, part))
	}
	t := as(op, ofLegs(record.Leg{Wallet: r.payer, Change: -part}, record.Leg{Wallet: r.shop, Change: part - 1}, record.Leg{Wallet: r.fee, Change: 1}))
	if chance(0.3) {
		t.Owner = r.fee
	}
	return t
}

func void(hold record.Identity) *record.Transfer {
	return as(record.Operation{Kind: record.Void, Original: hold}, ofLegs())
}

// expiry also spends the money that the expiry frees.
func (r race) expiry() {
	hold := r.hold(0)
	r.near(r.capture(hold), r.capture(hold), pay(r.payer, r.fee, 2*r.amount))
	if chance(0.3) {
		r.near(void(hold))
	}
	r.look()
}

func (r race) settlement() {
	// Some holds outlast a fault, and are settled by other leaders.
	if chance(0.3) {
		r.instant += int64(rand.N(time.Second))
	}
	hold := r.hold(rand.N(4 * time.Second))
	r.near(r.capture(hold), r.capture(hold), r.capture(hold))
	if chance(0.6) {
		r.near(void(hold))
	}
}

func (r race) freeze() {
	status := []record.Status{record.DebitsFrozen, record.CreditsFrozen, record.Frozen}[rand.N(3)]
	hold := r.hold(time.Second)
	r.near(setStatus(r.payer, status), pay(r.payer, r.shop, 3), pay(r.shop, r.payer, 3), r.capture(hold))
	r.look()
	r.instant += int64(50 * time.Millisecond)
	chargeback := as(record.Operation{Kind: record.Pay, Privileged: true}, pay(r.payer, r.shop, 5))
	r.near(setStatus(r.payer, record.Open), pay(r.payer, r.fee, 3), void(hold), chargeback)
	// A fault may have swallowed the first.
	r.after(200*time.Millisecond, func() { r.now(setStatus(r.payer, record.Open)) })
}

func (r race) limit() {
	op := record.Operation{Kind: record.SetLimit, Limit: 60 * rand.N[int64](2)}
	r.near(amend(r.payer, op), pay(r.payer, r.shop, 2*r.amount), pay(r.payer, r.fee, r.amount))
	r.after(nearly(), func() { r.hold(100 * time.Millisecond) })
	r.look()
}

func (r race) close() {
	r.payer = emptyFirst + rand.N[uint64](emptyWallets)
	r.near(setStatus(r.payer, record.Closed), pay(r.shop, r.payer, 1), pay(r.payer, r.shop, 1))
	r.look()
	r.instant += int64(50 * time.Millisecond)
	r.near(setStatus(r.payer, record.Closed), pay(r.payer, r.shop, 1), setStatus(r.payer, record.Open))
}

// deadline asks for a final "no" while the payment is on its way.
func (r race) deadline() {
	for range 2 {
		t := as(record.Operation{Kind: record.Pay, ValidUntil: r.instant}, pay(r.payer, r.shop, 2))
		r.near(t)
		r.after(nearly(), func() { r.send(record.Event{Op: record.OpLookup, Transfer: t}, false, nil) })
	}
}

func (r race) refunds() {
	original := pay(r.payer, r.shop, r.amount)
	if chance(0.3) {
		r.near(as(record.Operation{Kind: record.Capture, Original: r.hold(time.Second)}, original))
		r.instant += int64(50 * time.Millisecond)
	} else {
		r.now(original)
	}
	for range 3 {
		r.near(as(record.Operation{Kind: record.Pay, Original: original.Identity}, pay(r.shop, r.payer, r.part())))
	}
}

func (r race) exchange() {
	w := distinct(2, token)
	r.now(as(record.Operation{Kind: record.Pay}, ofLegs(
		record.Leg{Wallet: r.payer, Change: -r.amount, Currency: "GBP"}, record.Leg{Wallet: r.shop, Change: r.amount, Currency: "GBP"},
		record.Leg{Wallet: w[0], Change: -2 * r.amount, Currency: "USDC"}, record.Leg{Wallet: w[1], Change: 2 * r.amount, Currency: "USDC"})))
}

func (l *Load) readCards() {
	e := l.snapshot(record.OpWallets)
	if e.Wallets = distinct(8, card); chance(0.3) {
		e.Op, e.Wallets = record.OpHolds, e.Wallets[:1]
	}
	l.send(e, false, nil)
}
