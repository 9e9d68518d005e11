// Package meridian is the Go client of Meridian, a clock-and-transaction service for payments.
//
// Every request is retried, on other nodes if need be, until it is answered or its time is up. That is
// safe because a transfer has one outcome however often it is sent.
package meridian

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"meridian.example/meridian/clients/go/pb"
)

const (
	legsMax           = 1000
	referenceBytesMax = 140
	readWalletsMax    = 10_000
	walletsPerOpening = 1 << 17
	transfersUnderWay = 4096
	byteOrderMark     = "\ufeff"
)

// Options say how to reach a cluster.
type Options struct {
	// Addresses are HOST:PORT of the API of a few nodes. The client learns of the others, and of changes.
	Addresses []string
	// CA is the contents of the cluster's ca.pem. It and Token are empty only for a cluster without keys.
	CA    []byte
	Token string
	// TokenSource overrides Token, for one that is replaced now and then. Each call asks it, so it must be quick.
	TokenSource func() string
	// Region is where the caller is. If it is set, reads go to nodes of that region.
	Region *uint32
	// Timeout is for a request whose context has no deadline, and for each part of a long answer. Zero means 10 s.
	Timeout time.Duration
}

// A Client is a handle to a cluster. Goroutines that share it share batches too.
type Client struct {
	ctx           context.Context
	stop          context.CancelFunc
	timeout       time.Duration
	dialOptions   []grpc.DialOption
	roots         *x509.CertPool // nil for a cluster without keys
	cluster       cluster
	budget        budget
	routesAskedAt instant
	seen          atomic.Int64
}

type bearer func() string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	token := strings.TrimSpace(strings.TrimPrefix(b(), byteOrderMark))
	return map[string]string{"authorization": "Bearer " + token}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }

// New makes a client, which connects to a node when a request needs it.
func New(options Options) (*Client, error) {
	c := &Client{timeout: cmp.Or(options.Timeout, 10*time.Second)}
	c.cluster = cluster{given: map[*node]bool{}, regions: map[*node]uint32{}, leaders: map[uint32]hint{}, home: options.Region}
	for _, address := range options.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
			return nil, fmt.Errorf("%q is not an address: write HOST:PORT", address)
		}
		c.cluster.seeds = append(c.cluster.seeds, newNode(address))
	}
	if len(c.cluster.seeds) == 0 {
		return nil, errors.New("give the address of at least one node")
	}
	// gRPC's own backoff would keep a restarted node out for up to two minutes.
	redial := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second}
	c.dialOptions = []grpc.DialOption{
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: connectingMax}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: connectingMax, Timeout: connectingMax}),
		grpc.WithNoProxy(),
	}
	if token := options.TokenSource; token != nil || options.Token != "" || len(options.CA) > 0 {
		if token == nil {
			token = func() string { return options.Token }
		}
		c.roots = x509.NewCertPool()
		if !c.roots.AppendCertsFromPEM(bytes.TrimPrefix(options.CA, []byte(byteOrderMark))) {
			return nil, errors.New("the CA has no certificate: give the contents of the cluster's ca.pem")
		}
		c.dialOptions = append(c.dialOptions, grpc.WithPerRPCCredentials(bearer(token)))
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	go c.follow()
	return c, nil
}

func (c *Client) transportTo(n *node) credentials.TransportCredentials {
	if c.roots == nil {
		return insecure.NewCredentials()
	}
	verify := func(state tls.ConnectionState) error {
		if c.cluster.namesOtherRetired(state.PeerCertificates[0].DNSNames, n) {
			return errors.New("it has a retired node's certificate")
		}
		return nil
	}
	return credentials.NewTLS(&tls.Config{RootCAs: c.roots, ServerName: "api.meridian", VerifyConnection: verify})
}

// Close ends the connections. Transfers that are under way end as [ErrUnknown].
func (c *Client) Close() error {
	c.stop()
	return nil
}

// Seen is the highest timestamp in any answer so far. Every later request is ordered above it.
func (c *Client) Seen() Timestamp { return Timestamp(c.seen.Load()) }

// Observe takes over what another client has [Client.Seen].
func (c *Client) Observe(t Timestamp) {
	for seen := c.seen.Load(); int64(t) > seen && !c.seen.CompareAndSwap(seen, int64(t)); seen = c.seen.Load() {
	}
}

func (c *Client) withDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, has := ctx.Deadline(); has {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.timeout)
}

// A method is a unary one of [pb.LedgerClient].
type method[Request, Reply any] func(pb.LedgerClient, context.Context, Request, ...grpc.CallOption) (Reply, error)

// unary makes one try of a call.
func unary[Request, Reply any](c *Client, call method[Request, Reply], request Request) func(context.Context, *node) (Reply, *failure) {
	return func(ctx context.Context, n *node) (Reply, *failure) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer c.watch(n, cancel)()
		var trailer metadata.MD
		reply, err := call(n.ledger(), ctx, request, grpc.Trailer(&trailer))
		if err != nil {
			return reply, n.failed(err, trailer)
		}
		n.heardAt.set(0)
		return reply, nil
	}
}

// Now contains true time. Its Earliest is above every transfer that was confirmed before the call.
func (c *Client) Now(ctx context.Context) (Interval, error) {
	now, err := retry(ctx, c, tries{wallet: rand.Uint64()}, unary(c, pb.LedgerClient.Now, &pb.NowRequest{Seen: c.seen.Load()}))
	c.Observe(Timestamp(now.GetEarliest()))
	return Interval{Timestamp(now.GetEarliest()), Timestamp(now.GetLatest())}, err
}

// OpenWallets opens those from first to last, both included. It may be repeated, but is not atomic:
// whatever the error, some may have been opened.
func (c *Client) OpenWallets(ctx context.Context, first, last uint64, terms Terms) (Opened, error) {
	if last < first || !utf8.ValidString(terms.Currency) {
		return Opened{}, invalid("MALFORMED", "the range ends before it starts, or the currency is not text")
	}
	var opened Opened
	for job := min(last-first, math.MaxUint64-1) + 1; ; first += walletsPerOpening {
		end := first + min(last-first, walletsPerOpening-1)
		request := &pb.OpenWalletsRequest{Ranges: []*pb.WalletRange{{First: first, Last: end}}, JobWallets: job}
		reply, err := c.open(ctx, first, request, terms, opened.Timestamp == 0)
		if err != nil {
			return opened, err
		}
		opened = Opened{max(opened.Timestamp, Timestamp(reply.Timestamp)), opened.Created + reply.Created}
		if end == last {
			return opened, nil
		}
	}
}

// open makes one call of a job, at a node near that wallet.
func (c *Client) open(ctx context.Context, near uint64, request *pb.OpenWalletsRequest, terms Terms, isFirst bool) (*pb.OpenWalletsReply, error) {
	request.Currency, request.OpeningBalance, request.OverdraftLimit = terms.Currency, terms.Balance, terms.OverdraftLimit
	request.Seen = c.seen.Load()
	open := unary(c, pb.LedgerClient.OpenWallets, request)
	lookUp := unary(c, pb.LedgerClient.Lookup, &pb.LookupRequest{Owner: near, Id: NewID().encode()})
	// An opening may rightly take seconds, as it also would at a node that is cut off. A lookup tells them apart.
	try := func(ctx context.Context, n *node) (*pb.OpenWalletsReply, *failure) {
		short, cancel := context.WithTimeout(ctx, 2*patience)
		defer cancel()
		// A token that may open wallets need not read this one, and a denial is an answer.
		if _, f := lookUp(short, n); f != nil && f.denial != codes.PermissionDenied {
			return nil, unsent(f)
		}
		return open(ctx, n)
	}
	reply, err := retry(ctx, c, tries{wallet: near, writes: true, isSlow: true}, try)
	if !isFirst && (errors.Is(err, ErrRefused) || errors.Is(err, ErrDenied)) {
		return nil, fmt.Errorf("%w: only some of the wallets are open: %s", ErrUnknown, err.Error())
	}
	c.Observe(Timestamp(reply.GetTimestamp()))
	return reply, err
}

// Transfer returns no error only if the money has moved. After [ErrUnknown], send the same transfer again.
func (c *Client) Transfer(ctx context.Context, t Transfer) (Timestamp, error) {
	if !t.isPlain() {
		return c.Apply(ctx, t)
	}
	// Any of these would spoil the batch that it shares with others.
	switch {
	case t.ID == ID{}:
		return 0, invalid("MALFORMED", "the transfer has no id")
	case len(t.Legs) < 2 || len(t.Legs) > legsMax:
		return 0, invalid("LEG_COUNT", "a transfer has 2 to %d legs, not %d", legsMax, len(t.Legs))
	case len(t.Reference) > referenceBytesMax:
		return 0, invalid("REFERENCE_TOO_LONG", "the reference is longer than %d bytes", referenceBytesMax)
	case !utf8.ValidString(t.Reference):
		return 0, invalid("MALFORMED", "the reference is not UTF-8")
	case len(t.Currency) > referenceBytesMax || !utf8.ValidString(t.Currency):
		return 0, invalid("CURRENCY_CODE", "a currency is a short code, such as EUR")
	}
	// A slow try may outlast this call, so it must share nothing with the caller.
	t.Legs = slices.Clone(t.Legs)
	// Without a debit it is invalid, whatever its owner.
	t.Owner = cmp.Or(ownerOf(t.Owner, t.Legs), new(uint64))
	outcome, err := c.exchange(ctx, tries{wallet: *t.Owner, writes: true}, &item{transfer: &t})
	return outcome.Timestamp, err
}

// TransferMany gives each transfer's result at its place. They are separate transfers, and take effect
// in any order: one that spends what another brings may be declined.
func (c *Client) TransferMany(ctx context.Context, transfers []Transfer) []Result {
	return sendMany(ctx, transfers, c.Transfer)
}

func sendMany[T any](ctx context.Context, all []T, send func(context.Context, T) (Timestamp, error)) []Result {
	results := make([]Result, len(all))
	var taken atomic.Int64
	var senders sync.WaitGroup
	for range min(len(all), transfersUnderWay) {
		senders.Go(func() {
			for i := taken.Add(1) - 1; i < int64(len(all)); i = taken.Add(1) - 1 {
				results[i].Timestamp, results[i].Err = send(ctx, all[i])
			}
		})
	}
	senders.Wait()
	return results
}

// Lookup says what became of a transfer.
func (c *Client) Lookup(ctx context.Context, owner uint64, id ID) (Found, error) {
	request := &pb.LookupRequest{Owner: owner, Id: id.encode(), Seen: c.seen.Load()}
	reply, err := retry(ctx, c, tries{wallet: owner}, unary(c, pb.LedgerClient.Lookup, request))
	switch {
	case err != nil:
		return Found{}, err
	case reply.State == pb.LookupReply_STATE_NOTHING:
		c.Observe(Timestamp(reply.Timestamp))
		return Found{State: Nothing, Timestamp: Timestamp(reply.Timestamp)}, nil
	case reply.Outcome == nil:
		return Found{State: Pending}, nil
	}
	c.Observe(Timestamp(reply.Outcome.Timestamp))
	return decodeFinal(reply), nil
}

// A final is any message that has an operation with its outcome.
type final interface {
	GetTransfer() *pb.Transfer
	GetOutcome() *pb.Outcome
	GetOperation() *pb.RecordedOperation
}

func decodeFinal(wire final) Found {
	outcome := wire.GetOutcome()
	found := Found{Confirmed, decodeTransfer(wire.GetTransfer()), Timestamp(outcome.GetTimestamp()), outcome.GetDeclinedWallet(), "", decodeDetails(wire.GetOperation())}
	if outcome != nil && outcome.DeclinedWallet != nil {
		found.State, found.Reason = Declined, reasonName(outcome.Reason)
	}
	return found
}

// Balances reads up to 10,000 wallets in one snapshot. With none, it only picks a timestamp.
func (c *Client) Balances(ctx context.Context, at ReadAt, wallets ...uint64) (Snapshot, error) {
	if len(wallets) > readWalletsMax {
		return Snapshot{}, invalid("OVERSIZED", "a read has at most %d wallets", readWalletsMax)
	}
	var t tries
	if len(wallets) > 0 {
		t.wallet = wallets[0]
	}
	return c.exchange(ctx, t, &item{wallets: slices.Clone(wallets), at: at})
}
