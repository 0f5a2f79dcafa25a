package quality

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
)

// This file merges the groups of all gateways, and finds those that suffer.

const (
	// maxPointCount bounds a series, whose step grows with its period.
	maxPointCount = 240

	// An outlier's share of poor minutes is at least outlierRatio times that of all other records, and at least minOutlierExcess higher.
	// It has at least minOutlierPoorCount of them, because one poor minute says nothing about a group.
	outlierRatio        = 2
	minOutlierExcess    = 0.1
	minOutlierPoorCount = 2
)

// Query selects the records of a summary.
type Query struct {
	// Class is 0 for all classes.
	Class       class.ID
	By          Dimension
	From, Until time.Time
	// Limit bounds the groups of the summary.
	Limit int
}

// newSelection selects the minutes that overlap the period between from and until.
func newSelection(id class.ID, from, until time.Time) selection {
	return selection{Class: id, From: getMinute(from), Until: max(getMinute(from), getMinute(until.Add(time.Minute-time.Nanosecond)))}
}

// Summarize groups the records that query selects. It asks twice, because only the merged sums show which groups need a series.
func (s *Service) Summarize(ctx context.Context, query *Query) api.QualitySummary {
	gateways := s.listGateways()
	r := request{Operation: operationSumGroups, Selection: newSelection(query.Class, query.From, query.Until), Dimension: query.By}
	replies := s.callGateways(ctx, gateways, &r)
	names := rankGroups(replies)
	summary := api.QualitySummary{By: dimensionNames[query.By], GroupCount: len(names), Groups: []api.QualityGroup{}}

	var responders []*config.Node
	for index, gateway := range gateways {
		if replies[index].Error == "" {
			responders = append(responders, gateway)
		}
	}
	names = names[:min(len(names), query.Limit)]
	seriesReplies := s.callGateways(ctx, responders,
		&request{Operation: operationReadSeries, Selection: r.Selection, Dimension: query.By, Names: names})
	failures := slices.DeleteFunc(replies, func(r *reply) bool { return r.Error == "" })
	summary.Gaps = describeGaps(slices.Concat(failures, seriesReplies), query.From, "records")

	// Every figure comes from the second replies, so that the groups and the total describe the same records.
	merged := mergeSeries(seriesReplies, 1+len(names))
	minutes := slices.Sorted(maps.Keys(merged[0]))
	step := minute(1)
	if len(minutes) > 0 {
		step += (minutes[len(minutes)-1] - minutes[0]) / (maxPointCount - 1)
	}
	summary.StepMinutes, summary.Total = int64(step), describeGroup("all", merged[0], step)
	for index, name := range names {
		group := describeGroup(name, merged[1+index], step)
		group.IsOutlier = isOutlier(&group.QualityTotals, &summary.Total.QualityTotals)
		summary.Groups = append(summary.Groups, group)
	}
	return summary
}

// rankGroups orders the groups by their poor minutes beyond the overall share. So a large group precedes a single student with the same
// share, and the largest group does not lead merely by its size.
func rankGroups(replies []*reply) []string {
	groups, total := map[string]*sums{}, sums{}
	for _, r := range replies {
		for name, added := range r.Groups {
			if total.addSums(added); groups[name] == nil {
				groups[name] = added
			} else {
				groups[name].addSums(added)
			}
		}
	}
	type rank struct {
		name        string
		excess      float64
		recordCount int64
	}
	ranks, poorShare := make([]rank, 0, len(groups)), float64(total[sumPoor])/float64(max(total[sumRecords], 1))
	for name, group := range groups {
		// Below the overall share, the larger group is the more informative one.
		ranks = append(ranks, rank{name, max(float64(group[sumPoor])-poorShare*float64(group[sumRecords]), 0), group[sumRecords]})
	}
	slices.SortFunc(ranks, func(a, b rank) int {
		return cmp.Or(cmp.Compare(b.excess, a.excess), cmp.Compare(b.recordCount, a.recordCount), cmp.Compare(a.name, b.name))
	})
	names := make([]string, len(ranks))
	for index := range ranks {
		names[index] = ranks[index].name
	}
	return names
}

// mergeSeries adds up the series with the same index, of which each successful reply has count.
func mergeSeries(replies []*reply, count int) []series {
	merged := make([]series, count)
	for index := range merged {
		merged[index] = series{}
		for _, r := range replies {
			if index < len(r.Series) {
				for m, added := range r.Series[index] {
					merged[index].addSums(m, added)
				}
			}
		}
	}
	return merged
}

func describeGroup(name string, minutes series, step minute) api.QualityGroup {
	group, total, steps := api.QualityGroup{Name: name, Series: []api.QualityPoint{}}, sums{}, series{}
	for m, added := range minutes {
		total.addSums(added)
		steps.addSums(m-m%step, added)
		group.PeakSessionCount = max(group.PeakSessionCount, added[sumRecords])
	}
	group.QualityTotals = total.getTotals()
	for _, start := range slices.Sorted(maps.Keys(steps)) {
		group.Series = append(group.Series, api.QualityPoint{Time: start.getTime(), QualityTotals: steps[start].getTotals()})
	}
	return group
}

func isOutlier(group, total *api.QualityTotals) bool {
	otherCount := total.RecordCount - group.RecordCount
	if otherCount <= 0 || group.PoorCount < minOutlierPoorCount {
		return false
	}
	share, otherShare := float64(group.PoorCount)/float64(group.RecordCount), float64(total.PoorCount-group.PoorCount)/float64(otherCount)
	return share >= outlierRatio*otherShare && share-otherShare >= minOutlierExcess
}
