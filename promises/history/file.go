package history

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// WriteFile stores the history at path.
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(h), file.Close())
}

// ReadFile loads a history that WriteFile stored at path.
func ReadFile(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var record History
	if err := gob.NewDecoder(bufio.NewReader(file)).Decode(&record); err != nil {
		return nil, fmt.Errorf("decode history %s: %w", path, err)
	}
	return &record, nil
}

// ReadFaults loads a file with one Fault in JSON on each line.
func ReadFaults(path string) ([]Fault, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	var faults []Fault
	for decoder.More() {
		var fault Fault
		if err := decoder.Decode(&fault); err != nil {
			return nil, fmt.Errorf("%s: fault %d: %w", path, len(faults)+1, err)
		}
		if fault.Start <= 0 || fault.Repair < fault.Start || fault.End < fault.Repair {
			return nil, fmt.Errorf("%s: fault %d is %+v: expected 0 < start <= repair <= end", path, len(faults)+1, fault)
		}
		faults = append(faults, fault)
	}
	return faults, nil
}
