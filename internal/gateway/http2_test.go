package gateway

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/materials"
)

// pipeListener accepts connections in memory, which work in virtual time.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.connections)
	return nil
}

// stallingConnection reads nothing for an hour once it has read readableSize bytes.
type stallingConnection struct {
	net.Conn
	readableSize int
}

func (c *stallingConnection) Read(buffer []byte) (int, error) {
	if c.readableSize <= 0 {
		time.Sleep(time.Hour)
		return 0, io.EOF
	}
	size, err := c.Conn.Read(buffer)
	c.readableSize -= size
	return size, err
}

func startHTTP2Server(t *testing.T, handler http.Handler, readableSize int) *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	listener := pipeListener{connections: make(chan net.Conn)}
	server := &http.Server{Handler: handler, Protocols: &protocols, HTTP2: NewHTTP2Config()}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(2 * time.Hour)
	})
	dial := func(context.Context, string, string) (net.Conn, error) {
		client, accepted := net.Pipe()
		listener.connections <- accepted
		return &stallingConnection{client, readableSize}, nil
	}
	return &http.Client{Transport: &http.Transport{Protocols: &protocols, DialContext: dial, MaxConnsPerHost: 1}}
}

func TestWaitingUploadsDoNotBlockTheirHTTP2Connection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploadCount = 20
		hasReadLast := make(chan struct{})
		client := startHTTP2Server(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/last" {
				defer close(hasReadLast)
			} else {
				<-hasReadLast
			}
			_, _ = io.Copy(io.Discard, request.Body)
		}), 1<<30)
		client.Timeout = time.Minute
		var uploads sync.WaitGroup
		for index := range uploadCount {
			uploads.Go(func() {
				url := map[bool]string{false: "http://gateway/", true: "http://gateway/last"}[index == uploadCount-1]
				if response, err := client.Post(url, "image/png", bytes.NewReader(make([]byte, 1<<20))); err != nil {
					t.Errorf("upload %d: %v", index, err)
				} else {
					response.Body.Close()
				}
			})
			synctest.Wait()
		}
		uploads.Wait()
	})
}

func TestHTTP2ClientThatReadsNothingLosesItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errs := make(chan error, 1)
		g := &Gateway{mux: http.NewServeMux(), replyTimeout: replyTimeout}
		g.mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
			_, err := w.Write(make([]byte, 2<<20))
			errs <- err
		})
		response, err := startHTTP2Server(t, g, 1<<20).Get("http://gateway/")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if time.Sleep(3 * replyTimeout); len(errs) == 0 || <-errs == nil {
			t.Error("the handler's write has not failed")
		}
	})
}

// slowReader yields 4 KiB a second, which is a quarter above the least pace.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return r.Reader.Read(buffer[:min(len(buffer), 4<<10)])
}

func TestSlowUploadsHaveNoOverallTimeout(t *testing.T) {
	f, file := newFixture(t), gatewaytest.EncodePaddedImage(t, 2<<20)
	synctest.Test(t, func(t *testing.T) {
		var uploads sync.WaitGroup
		g := New(f.config)
		go g.Run(t.Context())
		for range materials.MaxClassUploadCount + 1 {
			uploads.Go(func() {
				request := httptest.NewRequest(http.MethodPut, "/v1/classes/physics/pages/0/slide", slowReader{bytes.NewReader(file)})
				request.Header.Set("Authorization", "Bearer "+f.api.AdminToken)
				response := httptest.NewRecorder()
				if g.ServeHTTP(response, request); response.Code != http.StatusOK {
					t.Errorf("status = %d: %s", response.Code, response.Body)
				}
			})
		}
		uploads.Wait()
	})
}
