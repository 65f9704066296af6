package devnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/metrics"
)

// metricsFormat costs both ends much less than text, just when a short slot's block is being delivered.
var metricsFormat = expfmt.NewFormat(expfmt.TypeProtoDelim)

// timings reads the relay's histograms from /metrics.
func (a *Admin) timings(ctx context.Context) (*history.Timings, error) {
	page, err := a.call(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return nil, err
	}
	families, err := readFamilies(page)
	if err != nil {
		return nil, err
	}
	t := &history.Timings{
		Relay: a.name, At: history.Now(),
		Steps: byLabel(families[metrics.StepFamily]), Headers: byLabel(families["tollgate_header_seconds"])["ok"],
	}
	for _, start := range families["process_start_time_seconds"].GetMetric() {
		t.Started = history.Time(seconds(start.GetGauge().GetValue()))
	}
	return t, nil
}

func readFamilies(page []byte) (map[string]*dto.MetricFamily, error) {
	families, decoder := map[string]*dto.MetricFamily{}, expfmt.NewDecoder(bytes.NewReader(page), metricsFormat)
	for {
		family := &dto.MetricFamily{}
		if err := decoder.Decode(family); errors.Is(err, io.EOF) {
			return families, nil
		} else if err != nil {
			return nil, err
		}
		families[family.GetName()] = family
	}
}

// byLabel converts a family of histograms that has one label.
func byLabel(family *dto.MetricFamily) map[string]history.Histogram {
	histograms := make(map[string]history.Histogram)
	for _, series := range family.GetMetric() {
		for _, label := range series.GetLabel() {
			histograms[label.GetValue()] = histogramOf(series.GetHistogram())
		}
	}
	return histograms
}

func histogramOf(cumulative *dto.Histogram) (histogram history.Histogram) {
	var (
		span  history.Span
		below uint64
	)
	overflow := &dto.Bucket{UpperBound: new(math.Inf(1)), CumulativeCount: new(cumulative.GetSampleCount())}
	for _, bucket := range append(cumulative.GetBucket(), overflow) {
		if span.From = span.To; !math.IsInf(bucket.GetUpperBound(), 1) {
			span.To = seconds(bucket.GetUpperBound())
		}
		if count := bucket.GetCumulativeCount(); count > below {
			histogram, below = append(histogram, history.Bucket{Span: span, Count: count - below}), count
		}
	}
	return histogram
}

func seconds(s float64) time.Duration { return time.Duration(math.Round(s * float64(time.Second))) }
