package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/gateway/slideimage"
)

const (
	slidePath = api.ClassesPath + "/{name}/pages/{page}/slide"
	// slideImagePath names a stored image by its ID.
	slideImagePath = api.ClassesPath + "/{name}/slides/{slide}"
	// uploadTimeout applies to each of: the wait for memory, the conversion and the chunks. The body has only its pace.
	uploadTimeout = 90 * time.Second
	// A class has maxClassUploadCount bodies in memory. Beyond smallUploadSize, which holds a page of a PDF, the bodies
	// of all classes share maxBufferedUploadSize.
	maxClassUploadCount   = 2
	smallUploadSize       = 1 << 20
	maxBufferedUploadSize = 128 << 20
	// One image above smallPixelCount is decoded at a time, and the smaller ones have a queue of their own.
	smallPixelCount, maxSmallConversionCount = 4_200_000, 2
	// maxShardWriteCount bounds the writes that a gateway has in one shard's log at a time, and so what a stroke of another class can
	// wait behind. Each has as many chunks as the shard's last one committed in slideWriteDuration.
	maxShardWriteCount = 2
	slideWriteDuration = 200 * time.Millisecond
)

var errFileTooLarge = newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge,
	"file exceeds the limit of %d MiB for one image", slideimage.MaxFileSize>>20)

// uploadLimits is safe for concurrent use.
type uploadLimits struct {
	classes                                          *classLimiter
	bufferedSize, smallConversions, largeConversions *semaphore.Weighted
	shardWrites                                      [math.MaxUint8 + 1]*semaphore.Weighted
	// writeSizes holds each shard's next size in bytes, before rounding to chunks.
	writeSizes [math.MaxUint8 + 1]atomic.Int64
}

func newUploadLimits() *uploadLimits {
	limits := &uploadLimits{
		classes: newClassLimiter(maxClassUploadCount), bufferedSize: semaphore.NewWeighted(maxBufferedUploadSize),
		smallConversions: semaphore.NewWeighted(maxSmallConversionCount), largeConversions: semaphore.NewWeighted(1),
	}
	for shard := range limits.shardWrites {
		limits.shardWrites[shard] = semaphore.NewWeighted(maxShardWriteCount)
	}
	return limits
}

// parsePage returns the class that the request names, and a write with its page and session.
func (g *Gateway) parsePage(ctx context.Context, request *http.Request) (api.Class, floor.SlideWrite, error) {
	page, err := strconv.ParseUint(request.PathValue("page"), 10, 16)
	if err != nil || page >= class.MaxPageCount {
		return api.Class{}, floor.SlideWrite{}, newError(http.StatusBadRequest, api.CodeInvalidRequest,
			"page is %q, expected an integer from 0 to %d", request.PathValue("page"), class.MaxPageCount-1)
	}
	session, err := parseSession(request)
	if err != nil {
		return api.Class{}, floor.SlideWrite{}, err
	}
	isTablet, tabletErr := parseFlag(request, "is_tablet")
	isNew, err := parseFlag(request, "is_new")
	if err = cmp.Or(tabletErr, err); err != nil {
		return api.Class{}, floor.SlideWrite{}, err
	}
	write := floor.SlideWrite{Page: uint16(page), Session: session, IsNew: isNew}
	if actor := GetActor(ctx); isTablet || actor.Role == string(auth.RoleTablet) {
		write.TabletUser = actor.User
	}
	running, err := g.findChangedClass(ctx, request)
	return running, write, err
}

// parseFlag returns the boolean query parameter name, which is false by default.
func parseFlag(request *http.Request, name string) (bool, error) {
	text := request.URL.Query().Get(name)
	if request.URL.Query().Has(name) && text != "true" && text != "false" {
		return false, newError(http.StatusBadRequest, api.CodeInvalidRequest, "parameter %q is %q, expected true or false", name, text)
	}
	return text == "true", nil
}

// getSlideImage serves a teacher who browses before the start. Cores send only the slides around the page that the class shows.
func (g *Gateway) getSlideImage(ctx context.Context, request *http.Request) (any, error) {
	id, err := strconv.ParseUint(request.PathValue("slide"), 10, 16)
	if err != nil || id == 0 || id > class.MaxSlideCount {
		return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest,
			"slide is %q, expected an integer from 1 to %d", request.PathValue("slide"), class.MaxSlideCount)
	}
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	file, err := g.readSlide(ctx, record, class.SlideID(id))
	return encodedReply{contentType: http.DetectContentType(file), data: file}, err
}

func (g *Gateway) putSlide(ctx context.Context, request *http.Request) (any, error) {
	running, write, err := g.parsePage(ctx, request)
	if err != nil {
		return nil, err
	}
	size := request.ContentLength
	if size > slideimage.MaxFileSize {
		return nil, errFileTooLarge
	} else if size < 0 {
		size = slideimage.MaxFileSize
	}
	release, err := g.uploads.classes.acquireSlot(request.Context(), running.Name)
	if err != nil {
		return nil, err
	}
	defer release()
	image, err := g.uploads.receiveImage(request, size)
	if err != nil {
		return nil, err
	}
	ctx, cancel := restartTimeout(ctx, request)
	defer cancel()
	id, err := g.storeSlide(ctx, running, write, image)
	return api.Slide{ID: id, Width: image.Width, Height: image.Height, Size: len(image.Data)}, err
}

func (l *uploadLimits) receiveImage(request *http.Request, size int64) (slideimage.Image, error) {
	ctx, cancel := context.WithTimeout(request.Context(), uploadTimeout)
	defer cancel()
	return runLimited(ctx, l.bufferedSize, max(size-smallUploadSize, 0), func() (slideimage.Image, error) {
		file, err := readUpload(request.Body, size)
		if err != nil {
			return slideimage.Image{}, err
		}
		ctx, cancel := context.WithTimeout(request.Context(), uploadTimeout)
		defer cancel()
		return l.convertInTurn(ctx, file)
	})
}

// readUpload allocates size bytes once, because a growing buffer would take several times the reserved memory.
func readUpload(body io.Reader, size int64) ([]byte, error) {
	file := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	_, err := file.ReadFrom(body)
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return nil, errFileTooLarge
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, newError(http.StatusRequestTimeout, api.CodeInvalidRequest,
			"the upload timed out after %d bytes, expected %d KiB in every %v", file.Len(), transferUnit>>10, bodyTimeout)
	case err != nil:
		return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest, "cannot read the request body: %s", err)
	}
	return file.Bytes(), nil
}

func (l *uploadLimits) convertInTurn(ctx context.Context, file []byte) (slideimage.Image, error) {
	if count := slideimage.GetPixelCount(file); count <= smallPixelCount || count > slideimage.MaxPixelCount {
		return runLimited(ctx, l.smallConversions, 1, func() (slideimage.Image, error) { return convertImage(file) })
	}
	return runLimited(ctx, l.largeConversions, 1, func() (slideimage.Image, error) {
		// The collector would otherwise keep these pixels until the next image has doubled the heap.
		defer debug.FreeOSMemory()
		return convertImage(file)
	})
}

func convertImage(file []byte) (slideimage.Image, error) {
	image, err := slideimage.Convert(file)
	if errors.Is(err, slideimage.ErrTooLarge) {
		err = newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "%s", err)
	} else if err != nil {
		err = newError(http.StatusBadRequest, api.CodeInvalidRequest, "%s", err)
	}
	return image, err
}

func (g *Gateway) deleteSlide(ctx context.Context, request *http.Request) (any, error) {
	running, write, err := g.parsePage(ctx, request)
	if err == nil {
		_, err = g.storeSlide(ctx, running, write, slideimage.Image{})
	}
	return struct{}{}, err
}

// storeSlide commits image a few chunks at a time, and skips the chunks that an earlier upload has stored.
func (g *Gateway) storeSlide(
	ctx context.Context, running api.Class, write floor.SlideWrite, image slideimage.Image,
) (class.SlideID, error) {
	write.IsScheduled = !running.ScheduledStart.IsZero()
	if len(image.Data) > 0 {
		write.Image = board.SlideImage{Digest: sha256.Sum256(image.Data), Size: len(image.Data), Width: image.Width, Height: image.Height}
	}
	for {
		progress, err := runLimited(ctx, g.uploads.shardWrites[running.Shard], 1, func() (floor.SlideProgress, error) {
			nextSize, start := &g.uploads.writeSizes[running.Shard], time.Now()
			size := max((int(nextSize.Load())+floor.ChunkSize-1)/floor.ChunkSize, 1) * floor.ChunkSize
			write.Data = image.Data[write.Offset:min(write.Offset+size, len(image.Data))]
			progress, err := g.config.Directory.WriteSlide(ctx, running.GetRoute(), write)
			elapsed := time.Since(start)
			if progress.StoredSize == len(image.Data) {
				// A second commit has changed the page.
				elapsed /= 2
			}
			// A short write that was in time says nothing about a larger one.
			if len(write.Data) == size || elapsed > slideWriteDuration {
				nextSize.Store(min(int64(len(write.Data))*int64(slideWriteDuration)/int64(elapsed+1), floor.MaxSlideWriteSize))
			}
			return progress, describeWriteError(running.Name, err)
		})
		if err != nil || progress.StoredSize >= len(image.Data) {
			return progress.ID, err
		}
		write.Offset = progress.StoredSize
	}
}

func describeWriteError(className string, err error) error {
	refused, isRefused := errors.AsType[floorclient.RefusedError](err)
	switch {
	case err == nil:
		return nil
	case !isRefused:
		return newUnavailableError(err)
	case refused.Refusal == class.RefusalClassEnded:
		return newClassNotFoundError(className)
	case refused.Refusal == class.RefusalForbidden:
		return newError(http.StatusForbidden, api.CodeForbidden, "a newer teacher's session has replaced this one in class %q", className)
	case refused.Refusal == class.RefusalPageTaken:
		return newError(http.StatusConflict, api.CodePageTaken,
			"is_new is true, but another device has created the page in class %q", className)
	case refused.Refusal == class.RefusalBoardFull:
		return newError(http.StatusConflict, api.CodeRefused,
			"class %q has reached its limit of %d images or %d MiB of slides, replaced ones included", className, class.MaxSlideCount,
			class.MaxTotalSlideSize>>20)
	case refused.Refusal == class.RefusalStorageFull:
		return newStorageFullError()
	case refused.Refusal == class.RefusalRateLimited:
		return newError(http.StatusTooManyRequests, api.CodeRateLimited,
			"class %q has %d changes that no core has stamped; repeat the request after somebody has joined it", className,
			floor.MaxUnstampedCount)
	default:
		return err
	}
}
