package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	bucketName, bucketRegion = "recordings", "us-east-1"
	bucketKey, bucketSecret  = "promises-key", "promises-secret"
)

// EnableBucket starts SeaweedFS, and makes it the store of the recorders before the nodes start.
func (c *Cluster) EnableBucket(ctx context.Context) (err error) {
	// SeaweedFS names sockets in /tmp after its ports, so concurrent runs need different ones.
	port := 10_000 + 4*(os.Getpid()%2500)
	endpoint, directory := fmt.Sprint(FormatAddress(Bucket), ":", port), filepath.Join(c.directory, "bucket")
	// The server and the recorders inherit the credentials.
	err = errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", bucketKey), os.Setenv("AWS_SECRET_ACCESS_KEY", bucketSecret),
		os.Mkdir(directory, 0o700))
	if err != nil {
		return err
	}
	command := c.namespaces[Bucket].newCommand("weed", "server", "-dir="+directory, "-ip="+FormatAddress(Bucket), "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=32", "-s3", fmt.Sprint("-s3.port=", port),
		fmt.Sprint("-master.port=", port+1), fmt.Sprint("-volume.port=", port+2), fmt.Sprint("-filer.port=", port+3))
	command.Dir = directory
	if err := c.startWithLog(command, Node{Name: "bucket"}); err != nil {
		return err
	}
	c.bucket, err = minio.New(endpoint, &minio.Options{Creds: credentials.NewEnvAWS(), Region: bucketRegion})
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(readyTimeout); c.bucket.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}) != nil; {
		if time.Sleep(200 * time.Millisecond); time.Now().After(deadline) {
			return fmt.Errorf("weed has not created the bucket after %v, see %s.log", readyTimeout, directory)
		}
	}
	return errors.Join(copyYAML(c.path, c.path, func(file map[string]any) {
		file["recording_bucket"] = map[string]string{"endpoint": "http://" + endpoint, "region": bucketRegion, "name": bucketName}
	}), c.distributeConfig())
}

// visitBucket calls visit for each object of the bucket.
func (c *Cluster) visitBucket(ctx context.Context, visit FileVisitor) error {
	for object := range c.bucket.ListObjectsIter(ctx, bucketName, minio.ListObjectsOptions{Recursive: true}) {
		if object.Err != nil {
			return object.Err
		}
		err := visit(object.Key, func() ([]byte, error) {
			reader, err := c.bucket.GetObject(ctx, bucketName, object.Key, minio.GetObjectOptions{})
			if err != nil {
				return nil, err
			}
			defer reader.Close()
			return io.ReadAll(reader)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
