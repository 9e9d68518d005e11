package meridian

import (
	"context"
	"math/rand/v2"
	"slices"
	"unicode/utf8"

	"meridian.example/meridian/clients/go/pb"
)

const (
	keysMax       = 16
	metadataMax   = 32
	labelBytesMax = 1024
	// textBytesMax is for a key or a name.
	textBytesMax = 128
	namesPerCall = 1000
)

// A NamedWallet was opened under a name. Neither its name nor its class ever changes, so it may be cached.
type NamedWallet struct {
	Wallet      uint64
	Name, Class string
}

// OpenNamed gives each name's wallet, in the order asked, and opens those that have none yet. The class may be empty.
// Like [Client.OpenWallets] it may be repeated, but is not atomic.
func (c *Client) OpenNamed(ctx context.Context, terms Terms, class string, names ...string) ([]uint64, error) {
	if isBadText(class) || slices.ContainsFunc(names, isBadText) {
		return nil, errBadName
	} else if isBadText(terms.Currency) {
		return nil, invalid("CURRENCY_CODE", "a currency is a short code, such as EUR")
	}
	var wallets []uint64
	for some := range slices.Chunk(slices.Clone(names), namesPerCall) {
		request := &pb.OpenWalletsRequest{Names: some, Class: class, JobWallets: uint64(len(names))}
		reply, err := c.open(ctx, rand.Uint64(), request, terms, wallets == nil)
		if err != nil {
			return nil, err
		}
		wallets = append(wallets, reply.Wallets...)
	}
	return wallets, nil
}

// Resolve gives wallets by their names. It leaves out the names that have none.
func (c *Client) Resolve(ctx context.Context, names ...string) (map[string]NamedWallet, error) {
	if slices.ContainsFunc(names, isBadText) {
		return nil, errBadName
	}
	return resolve(ctx, c, names, func(r *pb.ResolveRequest, some []string) { r.Names = some }, func(w NamedWallet) string { return w.Name })
}

// NamesOf gives names by their wallets. It leaves out the wallets that have none.
func (c *Client) NamesOf(ctx context.Context, wallets ...uint64) (map[uint64]NamedWallet, error) {
	return resolve(ctx, c, wallets, func(r *pb.ResolveRequest, some []uint64) { r.Wallets = some }, func(w NamedWallet) uint64 { return w.Wallet })
}

func resolve[K comparable](ctx context.Context, c *Client, asked []K, set func(*pb.ResolveRequest, []K), keyOf func(NamedWallet) K) (map[K]NamedWallet, error) {
	named := map[K]NamedWallet{}
	for some := range slices.Chunk(slices.Clone(asked), namesPerCall) {
		request := &pb.ResolveRequest{Seen: c.seen.Load()}
		set(request, some)
		reply, err := retry(ctx, c, tries{wallet: rand.Uint64()}, unary(c, pb.LedgerClient.Resolve, request))
		if err != nil {
			return nil, err
		}
		for _, wallet := range decodeNames(reply.Wallets) {
			named[keyOf(wallet)] = wallet
		}
	}
	return named, nil
}

// Find gives every operation that has this key, confirmed or declined, oldest first. No other can ever commit at
// or below the timestamp that it returns.
func (c *Client) Find(ctx context.Context, key string, at ReadAt) ([]Found, Timestamp, error) {
	if isBadText(key) {
		return nil, 0, invalid("LABELS", "a key is UTF-8 of at most %d bytes", textBytesMax)
	}
	var found []Found
	for request := (&pb.FindRequest{Key: key, At: at.encode(), Seen: c.seen.Load()}); ; {
		page, err := retry(ctx, c, tries{wallet: rand.Uint64()}, unary(c, pb.LedgerClient.Find, request))
		if err != nil {
			return nil, 0, err
		}
		c.Observe(Timestamp(page.Timestamp))
		for _, decided := range page.Found {
			found = append(found, decodeFinal(decided))
		}
		if page.Next == nil {
			return found, Timestamp(page.Timestamp), nil
		}
		request = &pb.FindRequest{Key: key, At: At(Timestamp(page.Timestamp)).encode(), After: page.Next}
	}
}

var errBadName = invalid("NAME", "a name or a class is UTF-8 of at most %d bytes", textBytesMax)

// isBadText reports whether it could not even be sent.
func isBadText(text string) bool { return len(text) > textBytesMax || !utf8.ValidString(text) }

func labelsFit(wire *pb.Operation) bool {
	size := 0
	for _, key := range wire.Keys {
		size += len(key)
	}
	for name, value := range wire.Metadata {
		size += len(name) + len(value)
	}
	return len(wire.Keys) <= keysMax && len(wire.Metadata) <= metadataMax && size <= labelBytesMax
}

func decodeNames(wire []*pb.NamedWallet) (names []NamedWallet) {
	for _, w := range wire {
		names = append(names, NamedWallet{w.Wallet, w.Name, w.Class})
	}
	return names
}
