package cluster

import (
	"errors"
	"os"
)

const (
	dataSuffix = ".data"
	copySuffix = ".copy"
)

// ListDataDirectories returns the data directory of each node with role.
func (c *Cluster) ListDataDirectories(role string) (directories []string) {
	for _, node := range c.SelectNodes(role) {
		directories = append(directories, c.getPath(node, dataSuffix))
	}
	return directories
}

// EraseDisk deletes the data directory of a stopped node.
func (c *Cluster) EraseDisk(node Node) error {
	return os.RemoveAll(c.getPath(node, dataSuffix))
}

// CopyDisk saves the data directory of a stopped floor node for RevertDisk.
func (c *Cluster) CopyDisk(node Node) error {
	return os.CopyFS(c.getPath(node, copySuffix), os.DirFS(c.getPath(node, dataSuffix)))
}

// RevertDisk replaces the data directory of a stopped floor node with the one that CopyDisk saved.
func (c *Cluster) RevertDisk(node Node) error {
	return errors.Join(c.EraseDisk(node), os.Rename(c.getPath(node, copySuffix), c.getPath(node, dataSuffix)))
}
