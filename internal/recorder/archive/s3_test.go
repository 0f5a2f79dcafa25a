package archive

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/minio/minio-go/v7"

	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

// startSeaweedFS returns the endpoint of a new S3 server, which accepts only the credentials in the environment.
func startSeaweedFS(t *testing.T) string {
	if _, err := exec.LookPath("weed"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("SeaweedFS is not installed")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	var ports localcluster.PortAllocator
	t.Cleanup(ports.Release)
	address := ports.AllocateAddress()
	command := exec.CommandContext(t.Context(), "weed", "server", "-dir=.",
		"-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=8", "-volume.max=32", "-s3", "-s3.port.iceberg=0",
		fmt.Sprint("-s3.port=", address.Port()))
	for _, name := range []string{
		"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc",
	} {
		command.Args = append(command.Args, fmt.Sprintf("-%s=%d", name, ports.AllocateAddress().Port()))
	}
	command.Dir, command.Stderr = t.TempDir(), t.Output()
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return "http://" + address.String()
}

func TestBucketKeepsAndDeletesRecordings(t *testing.T) {
	store, err := OpenBucket(startSeaweedFS(t), "us-east-1", "recordings")
	requireSuccess(t, err)
	waitUntil(t, "the bucket exists", func() bool {
		return store.client.MakeBucket(t.Context(), store.bucket, minio.MakeBucketOptions{}) == nil
	})
	pair, objects := []*Archive{newArchive(store, nil), newArchive(store, nil)}, newObjects(classID, 10)
	// This class's directory starts with the other's.
	const otherID = 10 * classID
	requireSuccess(t, store.WriteObject(t.Context(), newObjects(otherID, 1)[0]))
	for index, a := range pair {
		runArchive(t, a)
		for _, object := range objects[3*index : 7+3*index] {
			a.AddObject(classID, object)
		}
	}
	waitUntilSaved(t, objects, pair...)
	pair[1].SetClassState(classID, true)
	waitUntilSaved(t, nil, pair...)
	if kept, err := ReadClass(t.Context(), store, otherID); err != nil || len(kept) != 1 {
		t.Errorf("the other class has objects %v, %v, expected one", kept, err)
	}
}
