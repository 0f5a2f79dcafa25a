package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"zuhra.academy/classroom/internal/recording"
)

// BucketStore is a Store in an S3 bucket.
type BucketStore struct {
	client *minio.Client
	bucket string
}

// OpenBucket returns the store in an existing bucket, with the credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. It sends
// no request.
func OpenBucket(endpoint, region, bucket string) (*BucketStore, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(parsed.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Secure: parsed.Scheme == "https", Region: region})
	if err != nil {
		return nil, fmt.Errorf("open S3 endpoint %q: %w", endpoint, err)
	}
	return &BucketStore{client: client, bucket: bucket}, nil
}

// WriteObject implements Store.
func (s *BucketStore) WriteObject(ctx context.Context, object recording.Object) error {
	_, err := s.client.PutObject(ctx, s.bucket, object.Path, bytes.NewReader(object.Data), int64(len(object.Data)),
		minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true})
	return err
}

// ReadObject implements Store.
func (s *BucketStore) ReadObject(ctx context.Context, objectPath string) (recording.Object, error) {
	// The reader of Client.GetObject takes a cut response of unknown size for a whole one.
	body, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, objectPath, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	if err != nil {
		return recording.Object{}, err
	}
	data, err := io.ReadAll(body)
	return recording.Object{Path: objectPath, Data: data}, errors.Join(err, body.Close())
}

// ListDirectory implements Store.
func (s *BucketStore) ListDirectory(ctx context.Context, directory string) (paths []string, err error) {
	for info := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(directory+"/", "/")}) {
		if info.Err != nil {
			return nil, info.Err
		}
		paths = append(paths, strings.TrimSuffix(info.Key, "/"))
	}
	slices.Sort(paths)
	return paths, ctx.Err()
}

// RemoveAll implements Store.
func (s *BucketStore) RemoveAll(ctx context.Context, target string) error {
	var objects []minio.ObjectInfo
	for info := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: target, Recursive: true}) {
		if info.Err != nil {
			return info.Err
		}
		if info.Key == target || strings.HasPrefix(info.Key, target+"/") {
			objects = append(objects, info)
		}
	}
	results, err := s.client.RemoveObjectsWithIter(ctx, s.bucket, slices.Values(objects), minio.RemoveObjectsOptions{})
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
