package faults

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/load"
	"meridian/checkers/audit/record"
)

var credentials = []episode{
	{"limited-debits", (*scene).limitedDebits},
	{"token-expires", (*scene).tokenExpires},
	{"new-authority", func(s *scene) {
		from := s.cluster.Now()
		s.replaceAuthority(func() {})
		to := s.cluster.Now()
		time.Sleep(answerTime)
		s.noteServing(from, to)
		// Only new connections show that the new keys fit.
		s.kill(s.nodes...)
		s.start(s.nodes...)
	}},
	{"new-authority-restarts", func(s *scene) {
		s.replaceAuthority(func() { s.kill(s.a); s.start(s.a); s.meridian("status", "--wait", "whole") })
	}},
}

func (s *scene) addPayer(flags ...string) client.Role {
	name := fmt.Sprint("payer-", s.random.Uint32())
	path := filepath.Join(filepath.Dir(s.cluster.Path), name)
	s.meridian(append([]string{"token", "add", name, "--role", "payer", "--out", path}, flags...)...)
	return client.Role(strings.TrimSpace(string(s.read(path))))
}

// asking calls ask 50 times a second for each node and a stream to it, while a is cut off and b restarts.
func (s *scene) asking(role client.Role, ask func(*client.Node, *client.Exchange)) {
	var askers sync.WaitGroup
	over := make(chan struct{})
	defer askers.Wait()
	defer close(over)
	for _, m := range s.nodes {
		node, stream := s.node(m), s.node(m).OpenExchange(role)
		askers.Go(func() {
			for {
				select {
				case <-over:
					return
				case <-time.After(20 * time.Millisecond):
					askers.Go(func() { ask(node, stream) })
				}
			}
		})
	}
	s.pause(3, 3)
	s.isolate(s.a)
	s.pause(4, 4)
	s.reconnect(s.a)
	s.kill(s.b)
	s.start(s.b)
	s.pause(4, 4)
}

// limitedDebits tries each way to move money out of a wallet that is not on the token's list.
func (s *scene) limitedDebits() {
	payer := s.addPayer("--debits", "1000-1999")
	s.asking(payer, func(node *client.Node, stream *client.Exchange) {
		ours, theirs := 1000+rand.N[uint64](1000), []uint64{999, 2000, 3000 + rand.N[uint64](1000)}[rand.N(3)]
		request := func(from, to uint64, op *record.Operation) record.Event {
			t := load.Between(from, to)
			if t.Operation = op; op != nil {
				t.Owner, t.Currency = from, ""
			}
			return record.Event{Op: record.OpTransfer, Transfer: t}
		}
		hold := &record.Operation{Kind: record.Hold, ExpiresAfter: int64(time.Second)}
		paid := node.TryAs(payer, request(ours, theirs, nil)).Transfer
		forbidden := request(theirs, ours, nil)
		switch rand.N(6) {
		case 0:
			forbidden = request(theirs, ours, hold)
		case 1:
			forbidden = request(theirs, ours, &record.Operation{Kind: record.Pay, Original: paid.Identity})
		case 2:
			forbidden = request(ours, theirs, &record.Operation{Kind: record.Pay, Privileged: true})
		case 3:
			held := node.Try(request(theirs, ours, hold)).Transfer
			kind := []record.Kind{record.Capture, record.Void}[rand.N(2)]
			forbidden = request(theirs, ours, &record.Operation{Kind: kind, Original: held.Identity})
			if kind == record.Capture && rand.N(2) == 0 {
				forbidden.Transfer.Owner = ours
			} else {
				forbidden.Transfer.Legs = nil
			}
		}
		if forbidden.Expect = "denied"; rand.N(2) == 0 || forbidden.Transfer.Does().Privileged {
			node.TryAs(payer, forbidden)
		} else {
			forbidden.Expect = "DEBIT_DENIED"
			stream.Try(forbidden, func(*record.Event) {})
		}
	})
}

// tokenExpires has a token's time end while one node is cut off, and while streams that it opened are open.
func (s *scene) tokenExpires() {
	const life = 6 * time.Second
	added := time.Now()
	payer := s.addPayer("--expires", life.String())
	expired := time.Now().Add(life + time.Second)
	s.asking(payer, func(node *client.Node, stream *client.Exchange) {
		request := func(expect string) record.Event {
			return record.Event{Op: record.OpTransfer, Transfer: load.Between(1000+rand.N[uint64](1000), 11), Expect: expect}
		}
		if time.Since(added) < life/2 {
			stream.Try(request(""), func(*record.Event) {})
			node.TryAs(payer, request(""))
		} else if time.Now().After(expired) {
			stream.Try(request("DEBIT_DENIED"), func(*record.Event) {})
			node.TryAs(payer, request("denied"))
		}
	})
}

// replaceAuthority follows credentials.md. All nodes read one folder of secrets, so nothing is copied.
func (s *scene) replaceAuthority(afterEachStep func()) {
	for _, step := range []string{"new-authority", "renew", "drop-old-authorities"} {
		s.meridian("cert", step)
		must(s.cluster.ReadAuthorities())
		afterEachStep()
		s.pause(3, 3)
	}
}
