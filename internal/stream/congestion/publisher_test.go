package congestion

import (
	"testing"

	"zuhra.academy/classroom/internal/wire"
)

func TestWiderUplinkNeverGivesFewerLayersOrBytes(t *testing.T) {
	reference, browser := LayerRates{150 * Kbps, 450 * Kbps, 1200 * Kbps}, LayerRates{150 * Kbps, 260 * Kbps, 1200 * Kbps}
	for _, nominal := range []LayerRates{reference, browser} {
		var previousTracks wire.VideoSet
		var previous LayerRates
		for budget := (Budget{Rate: 100 * Kbps, LossRate: 0.02}); budget.Rate < 3000*Kbps; budget.Rate += 10 * Kbps {
			rates := DivideEncoderRate(budget.GetEncoderRate(), nominal)
			tracks := ChoosePublisherVideo(budget, &TrackRates{rates}, wire.AllVideo, Choice{}).Tracks
			var sentRate Rate
			for layer, rate := range rates {
				if rate < previous[layer] || rate > nominal[layer] || layer > 0 && rate <= rates[layer-1] {
					t.Fatalf("at %.0f kbit/s, the rates are %v after %v", budget.Rate/Kbps, rates, previous)
				}
				if tracks&wire.GetVideoBit(0, layer) != 0 {
					sentRate += rate
				}
			}
			if tracks < previousTracks || tracks > 1 && sentRate*GetVideoCost(budget.LossRate)*startHeadroom > budget.Rate {
				t.Fatalf("at %.0f kbit/s, layers %b take %.0f kbit/s, after %b", budget.Rate/Kbps, tracks, sentRate/Kbps, previousTracks)
			}
			previousTracks, previous = tracks, rates
		}
		if previous != nominal || previousTracks != wire.GetSlotVideo(0) {
			t.Errorf("a wide uplink gets the layers %b at %v, expected all at %v", previousTracks, previous, nominal)
		}
	}
}
