package load

// Names, keys, caps, limits on debits, replaced holds, tips, details and HTTP.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"meridian/checkers/audit/record"
)

const (
	namedCards = 24 // Their caps and limits change all the time.
	// These keep theirs, with windows long enough to span a fault, and make only plain transfers.
	thriftyFirst   = emptyFirst + emptyWallets
	thriftyWallets = 8
	thriftyOpening = 100_000
	// Writes share the key of their moment, and some that of a much longer span, which takes pages to list.
	orderSpan, tillSpan = 20 * time.Millisecond, 20 * time.Second
	labelsPerSecond     = 200
)

func thrifty() uint64 { return thriftyFirst + rand.N[uint64](thriftyWallets) }

func (l *Load) namedCard() uint64 { return oneOf(*l.named.Load()...) }

func (l *Load) runFeatures(ctx context.Context, every func(perSecond float64, surges bool, send func())) {
	for ; l.Earlier.Load(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			return
		}
	}
	if err := l.foundFeatures(); err != nil {
		l.cluster.Broken("", "%v", err)
		return
	}
	every(15, false, l.raceAtLimits)
	every(30, false, l.payThriftily)
	every(10, false, l.readLimits)
	every(8, false, l.find)
	every(4, false, l.openName)
	every(8, false, l.resolve)
	every(0.3, false, func() { l.send(l.snapshot(record.OpNames), false, nil) })
}

func (l *Load) foundFeatures() error {
	open := record.Event{Op: record.OpOpen, Class: "customer", Terms: record.Terms{Currency: "GBP", Opening: 100}}
	for i := range namedCards {
		open.Names = append(open.Names, fmt.Sprint("card/", i))
	}
	cards, err := l.insist(open, nil)
	if err != nil {
		return err
	}
	l.named.Store(&cards.Wallets)
	_, err = l.insist(record.Event{Op: record.OpOpen, Wallets: span(thriftyFirst, thriftyWallets), Terms: record.Terms{Currency: "GBP", Opening: thriftyOpening}}, nil)
	for i, wallet := range span(thriftyFirst, thriftyWallets) {
		seconds := []int64{1, 5, 20, 120}[i%4]
		l.offer(amend(wallet, record.Operation{Kind: record.SetDebitLimit, Limit: 60 * min(seconds, 40), Window: seconds * int64(time.Second)}), false, false)
		l.offer(amend(wallet, record.Operation{Kind: record.SetCap, Limit: thriftyOpening + 300}), false, false)
	}
	return err
}

// embellish has some single calls go over HTTP, and some ask for details.
func (l *Load) embellish(e *record.Event, streamed bool) {
	if !l.Earlier.Load() {
		e.HTTP = !streamed && chance(0.2)
		e.Detailed = e.Op == record.OpStatement && chance(0.5) || e.Op == record.OpLookup && (e.Transfer.Operation != nil || chance(0.1))
	}
}

func key(kind string, at int64, span time.Duration) string {
	return fmt.Sprint(kind, ":", at/int64(span))
}

func (l *Load) label(t *record.Transfer) {
	// On a stream it goes as an operation, which has no field for one currency.
	if l.Earlier.Load() || t.Currency != "" || !chance(min(0.2, labelsPerSecond/(l.rates.General+l.rates.Aimed+l.rates.Crowded))) {
		return
	}
	now := l.cluster.Now()
	if t.Keys = []string{key("order", now, orderSpan)}; chance(0.3) {
		t.Keys = append(t.Keys, key("till", now, tillSpan))
	}
	if chance(0.5) {
		t.Metadata = map[string]string{"till": fmt.Sprint(rand.N(100)), "note": oneOf("", "café", `"a", b`)}
	}
}

func (l *Load) find() {
	e, now := l.snapshot(record.OpFind), l.cluster.Now()
	at := now - rand.N(now-l.founded)>>rand.N(14)
	if e.At == record.AtTimestamp {
		at = e.Nanos - rand.N(int64(orderSpan))
	}
	if e.Key = key("order", at, orderSpan); chance(0.03) {
		e.Key = key("till", at, tillSpan)
	}
	l.send(e, false, nil)
}

func newName(n uint64) string { return fmt.Sprint("customer ", n) }

// openName races two openings of one name, with the same terms and class or not.
func (l *Load) openName() {
	name := newName(l.newNames.Add(1))
	for range 2 {
		terms := record.Terms{Currency: "SEK", Opening: 100 + rand.N[int64](2)}
		l.open(record.Event{Op: record.OpOpen, Names: []string{name}, Class: oneOf("", "", "shop"), Terms: terms})
	}
}

func (l *Load) resolve() {
	last := l.newNames.Load()
	names := []string{newName(last + 1), newName(last), newName(rand.N(max(last, 1)))}
	l.send(record.Event{Op: record.OpResolve, Names: names, Wallets: []uint64{l.namedCard(), crowd()}}, false, nil)
}

func (l *Load) payThriftily() {
	w := distinct(2, thrifty)
	l.offer(pay(w[0], w[1], 1+rand.N[int64](60)), chance(0.7), false)
}

func (l *Load) readLimits() {
	// In a snapshot from before they were opened they would be unknown.
	e := record.Event{Op: oneOf(record.OpWallets, record.OpWallets, record.OpHolds), Wallets: []uint64{l.namedCard()}}
	if chance(0.4) {
		e.Op, e.After = record.OpStatement, record.EndOf(l.cluster.Now()-int64(time.Second))
	}
	l.send(e, false, nil)
}

func (l *Load) raceAtLimits() {
	r := l.newRace(l.namedCard)
	oneOf(r.cap, r.cap, r.debitLimit, r.debitLimit, r.replacement, r.replacement, r.tip, r.verification, r.expiry, r.freeze, r.refunds)()
}

func (r race) cap() {
	op := oneOf(record.Operation{Kind: record.SetCap, Limit: 100 + rand.N[int64](100)}, record.Operation{Kind: record.RemoveCap})
	hold := r.hold(time.Second)
	r.near(amend(r.shop, op), pay(r.payer, r.shop, r.amount), pay(r.fee, r.shop, r.amount), pay(r.shop, r.fee, r.amount), r.capture(hold))
}

func (r race) debitLimit() {
	op := record.Operation{Kind: record.SetDebitLimit, Limit: 40 + rand.N[int64](100), Window: int64(3*time.Second) >> rand.N(9)}
	if chance(0.2) {
		op = record.Operation{Kind: record.RemoveDebitLimit}
	}
	hold := r.hold(time.Second)
	chargeback := as(record.Operation{Kind: record.Pay, Privileged: true}, pay(r.payer, r.shop, 9))
	r.near(amend(r.payer, op), pay(r.payer, r.shop, r.part()), pay(r.payer, r.fee, r.part()), r.capture(hold), chargeback)
	r.after(nearly(), func() { r.hold(100 * time.Millisecond) })
}

func (r race) replacing(hold record.Identity) *record.Transfer {
	op := record.Operation{Kind: record.Hold, Original: hold, ExpiresAt: r.instant + int64(rand.N(time.Second))}
	return as(op, pay(r.payer, r.shop, 1+rand.N(2*r.amount)))
}

func (r race) tipping(hold record.Identity) *record.Transfer {
	return as(record.Operation{Kind: record.Capture, Original: hold, AllowTip: true}, pay(r.payer, r.shop, r.amount-5+rand.N[int64](40)))
}

func (r race) replacement() {
	hold := r.hold(oneOf(0, time.Second))
	first := r.replacing(hold)
	r.near(first, r.replacing(hold), oneOf(r.capture, void)(hold), pay(r.payer, r.fee, r.amount))
	r.look()
	r.instant += int64(60 * time.Millisecond)
	r.near(r.replacing(first.Identity), r.tipping(first.Identity))
}

func (r race) tip() {
	hold := r.hold(oneOf(0, time.Second))
	r.near(r.tipping(hold), r.capture(hold), pay(r.payer, r.fee, r.amount))
}

// verification holds nothing at first.
func (r race) verification() {
	t := as(record.Operation{Kind: record.Hold, ExpiresAt: r.instant + int64(time.Second)}, pay(r.payer, r.shop, 0))
	t.Owner, t.Reference = r.payer, "table 7"
	hold := r.now(t)
	r.near(r.replacing(hold), r.tipping(hold), void(hold))
}
