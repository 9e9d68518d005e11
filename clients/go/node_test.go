package meridian

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

// A firewalled connection loses all that is written to it once the firewall has restarted.
type firewalled struct {
	net.Conn
	isForgotten func() bool
}

func (c firewalled) Write(data []byte) (int, error) {
	if c.isForgotten() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestASilentConnectionIsReplacedWithoutWaitingForItsKeepalive(t *testing.T) {
	var restarts atomic.Int32
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		madeAfter := restarts.Load()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return firewalled{conn, func() bool { return restarts.Load() > madeAfter }}, err
	}
	client := clientOf(t, inTurn(nil))
	client.dialOptions = append(client.dialOptions,
		grpc.WithContextDialer(dial), grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Hour}))
	for range 3 {
		if _, err := client.Transfer(t.Context(), payment); err != nil {
			t.Fatalf("after %d restarts: %v", restarts.Load(), err)
		}
		restarts.Add(1)
	}
}
