// Package client makes single tries on chosen nodes, and records each. It never retries or
// avoids a node: a sick node's answers are the ones that the audit is after.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/BurntSushi/toml"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"meridian/checkers/audit/record"
)

// A Role is one of these, or else the secret of a token.
type Role string

const (
	Nobody   Role = "nobody"
	Auditor  Role = "auditor"
	Payer    Role = "payer"
	Operator Role = "operator"
)

// Process is a node's or a master's entry in the cluster file.
type Process struct {
	Name   string
	Region int
	API    string
}

type File struct {
	ID, Secrets             string
	Epoch                   uint32
	Regions, Shards, Groups int
	Masters, Nodes          []Process
}

type Cluster struct {
	Path   string
	out    *record.Writer
	shape  File
	tls    atomic.Pointer[tls.Config]
	tokens map[Role]string
	web    *http.Client

	Seen Seen

	mutex sync.Mutex
	nodes []*Node
}

type Node struct {
	Process
	Index   uint32
	cluster *Cluster
	conn    *grpc.ClientConn
	leads   atomic.Pointer[map[uint32]bool] // The groups that it last claimed.
}

// Connect must run on the host whose system clock the sources of time serve.
func Connect(path string, out *record.Writer) (*Cluster, error) {
	c := &Cluster{Path: path, out: out, tokens: map[Role]string{Nobody: "not-a-token"}}
	file, err := c.File()
	read := func(name ...string) []byte {
		bytes, failure := os.ReadFile(filepath.Join(filepath.Dir(path), filepath.Join(name...)))
		err = cmp.Or(err, failure)
		return bytes
	}
	for _, role := range []Role{Auditor, Payer, Operator} {
		c.tokens[role] = strings.TrimSpace(string(read(file.Secrets, string(role)+".token")))
	}
	c.shape, c.web = file, c.webClient()
	if err = cmp.Or(err, c.ReadAuthorities()); err != nil {
		return nil, err
	}
	return c, c.Refresh()
}

// ReadAuthorities has new connections trust what ca.pem now holds.
func (c *Cluster) ReadAuthorities() error {
	pem, err := os.ReadFile(filepath.Join(filepath.Dir(c.Path), c.shape.Secrets, "ca.pem"))
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "api.meridian"}
	config.RootCAs.AppendCertsFromPEM(pem)
	c.tls.Store(config)
	return err
}

type newestTLS struct {
	credentials.TransportCredentials
	cluster *Cluster
}

func (t newestTLS) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(t.cluster.tls.Load()).ClientHandshake(ctx, authority, conn)
}

func (c *Cluster) File() (file File, err error) {
	_, err = toml.DecodeFile(c.Path, &file)
	return file, err
}

// Refresh connects to the nodes that the file has gained. Retired ones go on being asked.
func (c *Cluster) Refresh() error {
	file, err := c.File()
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := len(c.nodes); i < len(file.Nodes); i++ {
		// Reconnect eagerly, to be among the first that a restarted node hears.
		eager := backoff.Config{BaseDelay: 30 * time.Millisecond, Multiplier: 1, MaxDelay: 30 * time.Millisecond}
		conn, err := grpc.NewClient("passthrough:///"+file.Nodes[i].API,
			grpc.WithTransportCredentials(newestTLS{credentials.NewTLS(c.tls.Load()), c}), grpc.WithNoProxy(), grpc.WithDisableRetry(),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: eager, MinConnectTimeout: 5 * time.Second}))
		if err != nil {
			return err
		}
		conn.Connect()
		c.nodes = append(c.nodes, &Node{Process: file.Nodes[i], Index: uint32(i), cluster: c, conn: conn})
	}
	return nil
}

func (c *Cluster) Nodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes
}

// Any prefers a node that holds a connection open, as a stopped or frozen one does.
func (c *Cluster) Any() *Node {
	nodes := c.Nodes()
	for range 4 * len(nodes) {
		if node := nodes[rand.N(len(nodes))]; node.Connected() {
			return node
		}
	}
	return nodes[rand.N(len(nodes))]
}

// Now is the recorder's clock, and true time. The sources must serve this host's system clock, as references do.
func (c *Cluster) Now() int64 {
	return time.Now().UnixNano()
}

// NoteStep records that since `start` timestamps may have been off true time by this much.
func (c *Cluster) NoteStep(start int64, by time.Duration) {
	c.out.Add(&record.Event{Op: record.OpStep, Start: start, End: c.Now(), Nanos: int64(by)})
}

// Note records something that began at `start` and ends now.
func (c *Cluster) Note(op record.Op, node string, start int64, detail string) {
	c.out.Add(&record.Event{Op: op, Node: node, Start: start, End: c.Now(), Detail: detail})
}

// NoteServing records that the node owed by now an answer to what it was sent in a period.
func (c *Cluster) NoteServing(node string, from, to int64) {
	c.out.Add(&record.Event{Op: record.OpServing, Node: node, Start: from, Nanos: to, End: c.Now()})
}

// NotePause records that from then until now the node owed each patient transfer its outcome within a limit.
func (c *Cluster) NotePause(node string, from int64, limit time.Duration, episode string) {
	c.out.Add(&record.Event{Op: record.OpPause, Node: node, Start: from, Nanos: int64(limit), End: c.Now(), Detail: episode})
}

// NoteStatus records whether `meridian status` made a claim that was true, and what it said.
func (c *Cluster) NoteStatus(from int64, claim string, wasMade bool, said string) {
	result := map[bool]record.Result{true: record.OK, false: record.Nothing}[wasMade]
	c.out.Add(&record.Event{Op: record.OpStatus, Start: from, End: c.Now(), Expect: claim, Result: result, Detail: said})
}

// NoteLoss records a write-off that may have lost what was decided in a period, and what was then called half applied.
func (c *Cluster) NoteLoss(from, to int64, named []record.Commit) {
	c.out.Add(&record.Event{Op: record.OpLoss, Start: from, End: to, Commits: named})
}

// NoteReached adds to a count in the report, on which no verdict rests.
func (c *Cluster) NoteReached(what string, count uint64) {
	c.out.Add(&record.Event{Op: record.OpReached, Detail: what, Count: count})
}

// Add records what a command gave.
func (c *Cluster) Add(e *record.Event) { c.out.Add(e) }

// Broken records a violation that needs no checker to see.
func (c *Cluster) Broken(node, format string, args ...any) {
	c.Note(record.OpBroken, node, c.Now(), fmt.Sprintf(format, args...))
}

func (n *Node) Connected() bool {
	state := n.conn.GetState()
	if state == connectivity.Idle {
		n.conn.Connect()
	}
	return state == connectivity.Ready
}

func (n *Node) as(role Role) context.Context {
	return metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+cmp.Or(n.cluster.tokens[role], string(role)))
}
