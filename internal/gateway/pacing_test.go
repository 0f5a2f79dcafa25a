package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/png"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/gateway/slideimage"
)

func sendRawRequest(t *testing.T, url, text string) net.Conn {
	connection := requireValue(net.Dial("tcp", url[len("http://"):]))
	t.Cleanup(func() { _ = connection.Close() })
	requireValue(connection.Write([]byte(text)))
	return connection
}

func (f *fixture) startStalledUpload(t *testing.T, url, className string) net.Conn {
	return sendRawRequest(t, url, fmt.Sprintf(
		"PUT /v1/classes/%s/pages/0/slide HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\nx",
		className, f.api.AdminToken, slideimage.MaxFileSize))
}

func TestStalledUploadsDoNotDelayAnotherClass(t *testing.T) {
	f := newFixture(t)
	f.bodyTimeout = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var small bytes.Buffer
	if err := png.Encode(&small, image.NewGray(image.Rect(0, 0, 16, 9))); err != nil {
		t.Fatal(err)
	}
	// One class cannot take the shared memory from a large file, and four cannot delay a small one.
	stalledCount := 0
	for _, step := range []struct {
		classNames []string
		file       []byte
	}{{[]string{"a"}, append(small.Bytes(), make([]byte, 20<<20)...)}, {[]string{"b", "c", "d"}, small.Bytes()}} {
		for _, name := range step.classNames {
			requireValue(f.api.CreateClass(ctx, api.CreateClassRequest{Name: name}))
			for range 12 {
				f.startStalledUpload(t, f.api.GatewayURL, name)
				stalledCount++
			}
		}
		for f.Materials.CountUploads() < stalledCount && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if _, err := f.api.SetSlide(ctx, "physics", 0, step.file); err != nil {
			t.Fatalf("upload of %d bytes beside %d stalled ones: %v", len(step.file), stalledCount, err)
		}
	}
}

func TestStalledUploadTimesOut(t *testing.T) {
	f := newFixture(t)
	f.bodyTimeout = 50 * time.Millisecond
	response, err := http.ReadResponse(bufio.NewReader(f.startStalledUpload(t, f.api.GatewayURL, "physics")), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if count := f.Materials.CountUploads(); response.StatusCode != http.StatusRequestTimeout || count > 0 {
		t.Errorf("status = %d with %d uploads left, expected 408 and none", response.StatusCode, count)
	}
}

func TestClientThatReadsNothingLosesItsReply(t *testing.T) {
	errs := make(chan error, 1)
	g := &Gateway{mux: http.NewServeMux(), replyTimeout: 50 * time.Millisecond}
	g.mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		_, err := w.Write(make([]byte, 128<<20))
		errs <- err
	})
	server := httptest.NewServer(g)
	t.Cleanup(server.Close)
	sendRawRequest(t, server.URL, "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
	select {
	case err := <-errs:
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("error = %v, expected a timeout", err)
		}
	case <-time.After(time.Minute):
		t.Error("the handler is still writing")
	}
}
