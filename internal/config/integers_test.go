package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestIntegerFieldsAreDecimal(t *testing.T) {
	directory := t.TempDir()
	initializeCluster(t, directory, "a")
	prefix := string(requireValue(os.ReadFile(filepath.Join(directory, FileName)))) + "retention_days: "
	for _, value := range []string{"1.825", "0.5", "0365", `"1.825"`, "&days 0365"} {
		if _, err := parseCluster([]byte(prefix + value)); err == nil || !strings.Contains(err.Error(), "expected a decimal integer") {
			t.Errorf("retention_days %s has error %v", value, err)
		}
	}
	for _, value := range []string{"1825", "1_825", `"1825"`, "&days 1825"} {
		if cluster, err := parseCluster([]byte(prefix + value)); err != nil || cluster.RetentionDays != 1825 {
			t.Errorf("retention_days %s is not read as 1825: %v", value, err)
		}
	}
}
