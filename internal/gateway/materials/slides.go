package materials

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
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/slideimage"
	"zuhra.academy/classroom/internal/gateway/store"
)

const (
	// UploadTimeout applies to each of: the wait for memory, the conversion and the chunks. The body has only its pace.
	UploadTimeout = 90 * time.Second
	// MaxClassUploadCount bodies of a class are in memory. Beyond smallUploadSize, which holds a page of a PDF, the bodies
	// of all classes share maxBufferedUploadSize.
	MaxClassUploadCount   = 2
	smallUploadSize       = 1 << 20
	maxBufferedUploadSize = 128 << 20
	// One image above smallPixelCount is decoded at a time, and the smaller ones have a queue of their own.
	smallPixelCount, maxSmallConversionCount = 4_200_000, 2
	// maxShardWriteCount bounds the writes that a gateway has in one shard's log at a time, and so what a stroke of another class can
	// wait behind. Each has as many chunks as the shard's last one committed in slideWriteDuration.
	maxShardWriteCount = 2
	slideWriteDuration = 200 * time.Millisecond
)

var errFileTooLarge = httpapi.NewError(http.StatusRequestEntityTooLarge, api.CodeTooLarge,
	"file exceeds the limit of %d MiB for one image", slideimage.MaxFileSize>>20)

// uploadLimits is safe for concurrent use.
type uploadLimits struct {
	classes                                          *httpapi.ClassLimiter
	bufferedSize, smallConversions, largeConversions *semaphore.Weighted
	shardWrites                                      [math.MaxUint8 + 1]*semaphore.Weighted
	// writeSizes holds each shard's next size in bytes, before rounding to chunks.
	writeSizes [math.MaxUint8 + 1]atomic.Int64
}

func newUploadLimits() *uploadLimits {
	limits := &uploadLimits{
		classes: httpapi.NewClassLimiter(MaxClassUploadCount), bufferedSize: semaphore.NewWeighted(maxBufferedUploadSize),
		smallConversions: semaphore.NewWeighted(maxSmallConversionCount), largeConversions: semaphore.NewWeighted(1),
	}
	for shard := range limits.shardWrites {
		limits.shardWrites[shard] = semaphore.NewWeighted(maxShardWriteCount)
	}
	return limits
}

// parsePage returns the class that the request names, and a write with its page and session.
func (s *Service) parsePage(ctx context.Context, request *http.Request) (api.Class, floor.SlideWrite, error) {
	page, err := strconv.ParseUint(request.PathValue("page"), 10, 16)
	if err != nil || page >= class.MaxPageCount {
		return api.Class{}, floor.SlideWrite{}, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			"page is %q, expected an integer from 0 to %d", request.PathValue("page"), class.MaxPageCount-1)
	}
	session, err := httpapi.ParseSession(request)
	if err != nil {
		return api.Class{}, floor.SlideWrite{}, err
	}
	isTablet, tabletErr := httpapi.ParseFlag(request, "is_tablet")
	isNew, err := httpapi.ParseFlag(request, "is_new")
	if err = cmp.Or(tabletErr, err); err != nil {
		return api.Class{}, floor.SlideWrite{}, err
	}
	write := floor.SlideWrite{Page: uint16(page), Session: session, IsNew: isNew}
	if actor := httpapi.GetActor(ctx); isTablet || actor.Role == string(auth.RoleTablet) {
		write.TabletUser = actor.User
	}
	running, err := s.store.FindChangedClass(ctx, request)
	return running, write, err
}

// GetSlideImage serves a teacher who browses before the start. Cores send only the slides around the page that the class shows.
func (s *Service) GetSlideImage(ctx context.Context, request *http.Request) (any, error) {
	id, err := strconv.ParseUint(request.PathValue("slide"), 10, 16)
	if err != nil || id == 0 || id > class.MaxSlideCount {
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			"slide is %q, expected an integer from 1 to %d", request.PathValue("slide"), class.MaxSlideCount)
	}
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	file, err := s.store.ReadSlide(ctx, record, class.SlideID(id))
	return httpapi.EncodedReply{ContentType: http.DetectContentType(file), Data: file}, err
}

// PutSlide converts the image in the request's body, and makes it the slide of a page.
func (s *Service) PutSlide(ctx context.Context, request *http.Request) (any, error) {
	running, write, err := s.parsePage(ctx, request)
	if err != nil {
		return nil, err
	}
	size := request.ContentLength
	if size > slideimage.MaxFileSize {
		return nil, errFileTooLarge
	} else if size < 0 {
		size = slideimage.MaxFileSize
	}
	release, err := s.uploads.classes.AcquireSlot(request.Context(), running.Name)
	if err != nil {
		return nil, err
	}
	defer release()
	image, err := s.uploads.receiveImage(request, size)
	if err != nil {
		return nil, err
	}
	ctx, cancel := httpapi.RestartTimeout(ctx, request)
	defer cancel()
	id, err := s.storeSlide(ctx, running, write, image)
	return api.Slide{ID: id, Width: image.Width, Height: image.Height, Size: len(image.Data)}, err
}

func (l *uploadLimits) receiveImage(request *http.Request, size int64) (slideimage.Image, error) {
	ctx, cancel := context.WithTimeout(request.Context(), UploadTimeout)
	defer cancel()
	return httpapi.RunLimited(ctx, l.bufferedSize, max(size-smallUploadSize, 0), func() (slideimage.Image, error) {
		file, err := readUpload(request.Body, size)
		if err != nil {
			return slideimage.Image{}, err
		}
		ctx, cancel := context.WithTimeout(request.Context(), UploadTimeout)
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
		return nil, httpapi.NewError(http.StatusRequestTimeout, api.CodeInvalidRequest,
			"the upload timed out after %d bytes, expected %d KiB in every %v", file.Len(), httpapi.TransferUnit>>10, httpapi.BodyTimeout)
	case err != nil:
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "cannot read the request body: %s", err)
	}
	return file.Bytes(), nil
}

func (l *uploadLimits) convertInTurn(ctx context.Context, file []byte) (slideimage.Image, error) {
	if count := slideimage.GetPixelCount(file); count <= smallPixelCount || count > slideimage.MaxPixelCount {
		return httpapi.RunLimited(ctx, l.smallConversions, 1, func() (slideimage.Image, error) { return convertImage(file) })
	}
	return httpapi.RunLimited(ctx, l.largeConversions, 1, func() (slideimage.Image, error) {
		// The collector would otherwise keep these pixels until the next image has doubled the heap.
		defer debug.FreeOSMemory()
		return convertImage(file)
	})
}

func convertImage(file []byte) (slideimage.Image, error) {
	image, err := slideimage.Convert(file)
	if errors.Is(err, slideimage.ErrTooLarge) {
		err = httpapi.NewError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "%s", err)
	} else if err != nil {
		err = httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "%s", err)
	}
	return image, err
}

// DeleteSlide removes the slide of a page.
func (s *Service) DeleteSlide(ctx context.Context, request *http.Request) (any, error) {
	running, write, err := s.parsePage(ctx, request)
	if err == nil {
		_, err = s.storeSlide(ctx, running, write, slideimage.Image{})
	}
	return struct{}{}, err
}

// storeSlide commits image a few chunks at a time, and skips the chunks that an earlier upload has stored.
func (s *Service) storeSlide(
	ctx context.Context, running api.Class, write floor.SlideWrite, image slideimage.Image,
) (class.SlideID, error) {
	write.IsScheduled = !running.ScheduledStart.IsZero()
	if len(image.Data) > 0 {
		write.Image = board.SlideImage{Digest: sha256.Sum256(image.Data), Size: len(image.Data), Width: image.Width, Height: image.Height}
	}
	for {
		progress, err := httpapi.RunLimited(ctx, s.uploads.shardWrites[running.Shard], 1, func() (floor.SlideProgress, error) {
			nextSize, start := &s.uploads.writeSizes[running.Shard], time.Now()
			size := max((int(nextSize.Load())+floor.ChunkSize-1)/floor.ChunkSize, 1) * floor.ChunkSize
			write.Data = image.Data[write.Offset:min(write.Offset+size, len(image.Data))]
			progress, err := s.store.Directory.WriteSlide(ctx, running.GetRoute(), write)
			elapsed := time.Since(start)
			if progress.StoredSize == len(image.Data) {
				// A second commit has changed the page.
				elapsed /= 2
			}
			// A short write that was in time says nothing about a larger one.
			if len(write.Data) == size || elapsed > slideWriteDuration {
				nextSize.Store(min(int64(len(write.Data))*int64(slideWriteDuration)/int64(elapsed+1), floor.MaxSlideWriteSize))
			}
			return progress, store.DescribeWriteError(running.Name, err)
		})
		if err != nil || progress.StoredSize >= len(image.Data) {
			return progress.ID, err
		}
		write.Offset = progress.StoredSize
	}
}
