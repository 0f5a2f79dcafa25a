package system

import (
	"bytes"
	"flag"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"net/http"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"
	"github.com/prometheus/procfs"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/dev/demo"
	"zuhra.academy/classroom/internal/gateway/slideimage"
)

var (
	largeUploadCount = flag.Int("large-uploads", 0, "images of 52 megapixels that TestUploadsUnderAMemoryCap sends at once")
	gatewayMemoryMiB = flag.Int("gateway-memory-mib", 1024, "cap on the gateway's resident memory in that test")
	whepViewerCount  = flag.Int("whep-viewers", 0, "players that TestWHEPOnOneCore sends to the gateway")
)

func TestUploadsUnderAMemoryCap(t *testing.T) {
	t.Parallel()
	if *largeUploadCount == 0 {
		t.Skip("needs -large-uploads")
	}
	bounds := image.Rect(0, 0, 8320, slideimage.MaxPixelCount/8320)
	var photo, deep, small bytes.Buffer
	requireSuccess(t, jpeg.Encode(&photo, image.NewRGBA(bounds), nil))
	requireSuccess(t, png.Encode(&deep, image.NewNRGBA64(bounds)))
	requireSuccess(t, png.Encode(&small, image.NewGray(image.Rect(0, 0, 1920, 1080))))
	for format, file := range map[string]*bytes.Buffer{"JPEG": &photo, "16-bit PNG": &deep} {
		t.Run(format, func(t *testing.T) {
			_, cluster, _ := startEmptyClass(t)
			// Decoders ignore what follows the image.
			admin, padded := cluster.GetAdminClient(), append(file.Bytes(), make([]byte, slideimage.MaxFileSize-file.Len())...)
			var uploads sync.WaitGroup
			var storedCount, finishedCount atomic.Int64
			start, slowest := time.Now(), time.Duration(0)
			for index := range *largeUploadCount {
				name := requireValue(admin.CreateClass(t.Context(), api.CreateClassRequest{Name: fmt.Sprint("class ", index)})).Name
				uploads.Go(func() {
					defer finishedCount.Add(1)
					if _, err := admin.SetSlide(t.Context(), name, 0, padded); err == nil {
						storedCount.Add(1)
					} else {
						t.Log(err)
					}
				})
			}
			for ; finishedCount.Load() < int64(*largeUploadCount); time.Sleep(time.Second) {
				sentAt := time.Now()
				requireValue(admin.SetSlide(t.Context(), className, 0, small.Bytes()))
				slowest = max(slowest, time.Since(sentAt))
			}
			uploads.Wait()
			peakMiB := int(requireValue(requireValue(procfs.NewProc(cluster.GetPID(1))).NewStatus()).VmHWM >> 20)
			t.Logf("%d stored in %v with a peak RSS of %d MiB; another class's slowest slide took %v",
				storedCount.Load(), time.Since(start), peakMiB, slowest)
			if peakMiB > *gatewayMemoryMiB || storedCount.Load() == 0 {
				t.Errorf("expected stored images within %d MiB", *gatewayMemoryMiB)
			}
		})
	}
}

// TestWHEPOnOneCore needs taskset, and a machine with a few more cores for the players.
func TestWHEPOnOneCore(t *testing.T) {
	if *whepViewerCount == 0 {
		t.Skip("needs -whep-viewers")
	}
	t.Setenv("GOMAXPROCS", "1")
	_, cluster, issueToken := startEmptyClass(t)
	gateway := cluster.Config.GetNodes(config.RoleGateway)[0]
	cpu := requireValue(requireValue(procfs.Self()).NewStatus()).CpusAllowedList[0]
	requireSuccess(t, exec.CommandContext(t.Context(), "taskset", "-apc", fmt.Sprint(cpu), strconv.Itoa(cluster.GetPID(gateway.ID))).Run())
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(t.Context(), client.PhaseOnStage))
	go func() { _ = demo.PublishRecording(t.Context(), teacher.Client) }() // It ends with an error when the test ends.
	var audioCount, admittedCount atomic.Int64
	var joins sync.WaitGroup
	for index := range *whepViewerCount {
		time.Sleep(20 * time.Millisecond)
		joins.Go(func() {
			peer, token := newPlayerPeer(t), issueToken(auth.RoleStudent, client.UserID(strconv.Itoa(index)))
			peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
				for _, _, err := track.ReadRTP(); err == nil; _, _, err = track.ReadRTP() {
					if track.Kind() == webrtc.RTPCodecTypeAudio {
						audioCount.Add(1)
					}
				}
			})
			url := cluster.GetGatewayURL("") + api.WHEPPath
			status, _, answer := sendEndpointRequest(t, http.MethodPost, url, token, "application/sdp", createOffer(t, peer))
			if status == http.StatusCreated {
				admittedCount.Add(1)
				requireValue(0, peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
			}
		})
	}
	joins.Wait()
	time.Sleep(5 * time.Second)
	start, startCount := time.Now(), audioCount.Load()
	time.Sleep(10 * time.Second)
	share := float64(audioCount.Load()-startCount) / float64(admittedCount.Load()) / float64(time.Since(start)/client.AudioFrameDuration)
	status := requireValue(cluster.GetAdminClient().GetStatus(t.Context()))
	t.Logf("%d admitted, with %.2f%% of the audio, on %.2f cores; status: %+v, %q",
		admittedCount.Load(), 100*share, status.Nodes[0].Report.CPUCores, status.Classes[0].Audience, status.Problems)
	if share < 0.99 || status.Classes[0].ViewerCount != int(admittedCount.Load()) {
		t.Error("expected 99% of the audio, and every viewer in the status")
	}
}
