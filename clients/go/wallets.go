package meridian

import (
	"context"
	"iter"

	"meridian.example/meridian/clients/go/pb"
)

// A Wallet can spend Posted - Held + OverdraftLimit.
type Wallet struct {
	Currency                     string
	Posted, Held, OverdraftLimit int64
	Status                       Status
	// These two are nil unless the wallet has that limit.
	MaxBalance *int64
	DebitLimit *DebitLimit
}

// An OpenHold is what one hold still reserves of one wallet.
type OpenHold struct {
	Hold      Identity
	Amount    int64
	ExpiresAt Timestamp
}

// Wallets reads up to 10,000 wallets in one snapshot, and gives its timestamp.
func (c *Client) Wallets(ctx context.Context, at ReadAt, wallets ...uint64) ([]Wallet, Timestamp, error) {
	if len(wallets) > readWalletsMax {
		return nil, 0, invalid("OVERSIZED", "a read has at most %d wallets", readWalletsMax)
	}
	var t tries
	if len(wallets) > 0 {
		t.wallet = wallets[0]
	}
	request := &pb.WalletsRequest{Wallets: append([]uint64(nil), wallets...), At: at.encode(), Seen: c.seen.Load()}
	reply, err := retry(ctx, c, t, unary(c, pb.LedgerClient.Wallets, request))
	var states []Wallet
	for _, w := range reply.GetWallets() {
		states = append(states, Wallet{w.Currency, w.Posted, w.Held, w.OverdraftLimit, w.Status, w.MaxBalance, decodeDebitLimit(w.DebitLimit)})
	}
	c.Observe(Timestamp(reply.GetTimestamp()))
	return states, Timestamp(reply.GetTimestamp()), err
}

// A SettledBalance leaves out the undecided transfers, and gives the most that they can take and add.
type SettledBalance struct {
	Balance                       int64
	DebitsInDoubt, CreditsInDoubt uint64
}

// SettledBalances is a leased read of up to 16 wallets that waits for no undecided transfer.
func (c *Client) SettledBalances(ctx context.Context, wallets ...uint64) ([]SettledBalance, Timestamp, error) {
	var t tries
	if len(wallets) > 0 {
		t.wallet = wallets[0]
	}
	request := &pb.SettledBalancesRequest{Wallets: append([]uint64(nil), wallets...), Seen: c.seen.Load()}
	reply, err := retry(ctx, c, t, unary(c, pb.LedgerClient.SettledBalances, request))
	var balances []SettledBalance
	for _, b := range reply.GetBalances() {
		balances = append(balances, SettledBalance{b.Balance, b.DebitsInDoubt, b.CreditsInDoubt})
	}
	c.Observe(Timestamp(reply.GetTimestamp()))
	return balances, Timestamp(reply.GetTimestamp()), err
}

// Holds lists a wallet's open holds in one snapshot, soonest to expire first. An error ends the list.
func (c *Client) Holds(ctx context.Context, wallet uint64, at ReadAt) iter.Seq2[OpenHold, error] {
	return func(yield func(OpenHold, error) bool) {
		for request := (&pb.HoldsRequest{Wallet: wallet, At: at.encode(), Seen: c.seen.Load()}); ; {
			page, err := retry(ctx, c, tries{wallet: wallet}, unary(c, pb.LedgerClient.Holds, request))
			if err != nil {
				yield(OpenHold{}, err)
				return
			}
			c.Observe(Timestamp(page.Timestamp))
			for _, h := range page.Holds {
				if !yield(OpenHold{decodeIdentity(h.Hold), h.Amount, Timestamp(h.ExpiresAt)}, nil) {
					return
				}
			}
			if page.Next == nil {
				return
			}
			request = &pb.HoldsRequest{Wallet: wallet, At: At(Timestamp(page.Timestamp)).encode(), After: page.Next}
		}
	}
}
