package client

import (
	"math/rand/v2"

	"meridian/checkers/audit/pb"
	"meridian/checkers/audit/record"
)

func shuffled(keys []string) (all []string) {
	for _, i := range rand.Perm(len(keys)) {
		all = append(all, keys[i])
	}
	return all
}

func named(wire []*pb.NamedWallet) (all []record.Named) {
	for _, it := range wire {
		all = append(all, record.Named{Wallet: it.Wallet, Name: it.Name, Class: it.Class})
	}
	return all
}

// find reads every page.
func (c call) find(at *pb.ReadAt) {
	e := c.e
	for request := (&pb.FindRequest{Key: e.Key, At: at, Seen: e.Seen}); ; {
		r := new(pb.FindReply)
		if !c.unary(ledger+"Find", request, r) {
			return
		}
		e.TS = r.Timestamp
		for _, decided := range r.Found {
			e.Items = append(e.Items, record.Item{Decided: decidedOf(record.OpFind, decided)})
		}
		if r.Next == nil {
			return
		}
		request.At, request.After = &pb.ReadAt{Kind: pb.ReadAt_KIND_TIMESTAMP, Nanos: e.TS}, r.Next
	}
}

// names reads every page.
func (c call) names(at *pb.ReadAt) {
	e := c.e
	for request := (&pb.NamesRequest{At: at, Seen: e.Seen}); ; {
		r := new(pb.NamesReply)
		if !c.unary(ledger+"Names", request, r) {
			return
		}
		if e.TS, e.Named = r.GetTimestamp(), append(e.Named, named(r.Wallets)...); r.Next == nil {
			return
		}
		request.At, request.From = &pb.ReadAt{Kind: pb.ReadAt_KIND_TIMESTAMP, Nanos: e.TS}, *r.Next
	}
}
