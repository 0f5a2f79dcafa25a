package archive

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/minio/minio-go/v7"
)

// RemoveOldVersions implements Store. A directory keeps no versions.
func (DirectoryStore) RemoveOldVersions(context.Context, string) error { return nil }

// RemoveOldVersions implements Store. In a bucket with versioning, RemoveAll only adds delete markers.
func (s *BucketStore) RemoveOldVersions(ctx context.Context, directory string) error {
	var versions, markers []minio.ObjectInfo
	options := minio.ListObjectsOptions{Prefix: directory + "/", Recursive: true, WithVersions: true}
	for info := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		switch {
		case minio.ToErrorResponse(info.Err).StatusCode == http.StatusNotImplemented:
			// The service has no versioning.
			return nil
		case info.Err != nil:
			return info.Err
		case info.IsDeleteMarker:
			markers = append(markers, info)
		case !info.IsLatest:
			versions = append(versions, info)
		}
	}
	// The removal of a marker would restore the version that it hides.
	if err := cmp.Or(ctx.Err(), s.removeVersions(ctx, versions)); err != nil {
		return err
	}
	return s.removeVersions(ctx, markers)
}

func (s *BucketStore) removeVersions(ctx context.Context, versions []minio.ObjectInfo) error {
	results, err := s.client.RemoveObjectsWithIter(ctx, s.bucket, slices.Values(versions), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err != nil {
			return result.Err
		}
	}
	return ctx.Err()
}
