package swarm

import (
	"context"
	"reflect"
	"slices"
	"time"
)

// simplestValues holds the keys whose default is not the simplest. The shrinker replaces them and never deletes them.
var simplestValues = map[any]any{
	"links": newObject("clean", 1), "stage": newObject("interval", time.Duration(0)), "interval": time.Duration(0),
	"strokes": newObject("rate", 0), "rate": 0, "teacher_video": newObject("layers", list{}), "layers": list{},
	"media":  newObject("teacher_video", newObject("layers", list{}), "strokes", newObject("rate", 0)),
	"shards": 1, "floors": 1, "relays_per_region": 1, "cores": 1,
}

// keptKeys are never deleted, because their defaults make a case longer or another case.
var keptKeys = []any{"seed", "duration", "cluster", "at", "target"}

// countKeys are the integers that the shrinker lowers.
var countKeys = []any{"viewers", "count", "repeat", "taps", "floors", "cores", "relays_per_region"}

// ShrinkCase returns a case from which no single step removes anything without removing the failure of kind.
// It stops after maxRunCount runs.
func ShrinkCase(ctx context.Context, c Case, kind string, maxRunCount int) (Case, error) {
	// A step that succeeds shifts the later ones down, so the search goes on at the same index.
	for index, failedCount := 0, 0; maxRunCount > 0; {
		candidates := listSmallerObjects(c.root)
		if failedCount >= len(candidates) {
			break
		}
		index %= len(candidates)
		candidate := Case{candidates[index].(object)}
		outcome, err := RunCase(ctx, candidate)
		if ctx.Err() != nil {
			return c, ctx.Err()
		} else if err == nil {
			maxRunCount--
		}
		if err == nil && outcome.hasFailure(kind) {
			c, failedCount = candidate, 0
		} else {
			index, failedCount = index+1, failedCount+1
		}
	}
	return c, nil
}

// listSmallerValues returns the results of one step on the value of key.
func listSmallerValues(key, value any) list {
	switch typed := value.(type) {
	case object:
		return listSmallerObjects(typed)
	case list:
		return listSmallerLists(typed)
	case int:
		if slices.Contains(countKeys, key) && typed > 1 {
			return slices.Compact(list{typed / 2, typed - 1})
		}
	case time.Duration:
		if key == "duration" && typed >= 2*time.Second {
			return list{(typed * 2 / 3).Truncate(time.Second)}
		}
	}
	return nil
}

// listSmallerObjects starts with the last key, which is the faults at the top level, and tries large steps first.
func listSmallerObjects(o object) (smaller list) {
	replaceValue := func(index int, value any) {
		replaced := slices.Clone(o)
		replaced[index].Value = value
		smaller = append(smaller, replaced)
	}
	for index, item := range slices.Backward(o) {
		if simplest, hasSimplest := simplestValues[item.Key]; !hasSimplest && !slices.Contains(keptKeys, item.Key) {
			smaller = append(smaller, slices.Delete(slices.Clone(o), index, index+1))
		} else if hasSimplest && !reflect.DeepEqual(item.Value, simplest) {
			replaceValue(index, simplest)
		}
	}
	// A smaller cluster and smaller classes make the runs cheaper that try each fault.
	for index, item := range o {
		for _, value := range listSmallerValues(item.Key, item.Value) {
			replaceValue(index, value)
		}
	}
	return smaller
}

func listSmallerLists(elements list) (smaller list) {
	if half := len(elements) / 2; half > 1 {
		smaller = append(smaller, elements[:half], elements[half:])
	}
	// The step that deletes a key stands for that of its only element.
	for index := len(elements) - 1; index >= 0 && len(elements) > 1; index-- {
		smaller = append(smaller, slices.Delete(slices.Clone(elements), index, index+1))
	}
	for index, element := range elements {
		for _, value := range listSmallerValues(nil, element) {
			replaced := slices.Clone(elements)
			replaced[index] = value
			smaller = append(smaller, replaced)
		}
	}
	return smaller
}
