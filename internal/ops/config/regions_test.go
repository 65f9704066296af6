package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/level"
)

func TestNoNewRosterCountsOneSiteAsTwoRegions(t *testing.T) {
	for first, second := range map[string]string{
		"us-east": "US-East", "Tokyo": "Tokyo ", "eu west": "eu-west", "s\u00e3o-paulo": "sa\u0303o-paulo", "ap1": "ap\uff11", "oslo": "os\u200blo", "stra\u00dfe": "STRASSE",
	} {
		twin := memberIn(second, 9)
		twin.Name, twin.Address = "twin", "twin:9063"
		site := memberIn(first, 8)
		site.Name, site.Address = "site", "site:9063"
		sound, err := firstRoster(t).Next(Change{Halves: halfOf(t, site)})
		require.NoError(t, err)
		_, err = reread(t, sound).Next(Change{Halves: halfOf(t, twin)})
		require.ErrorContains(t, err, "two regions", second)

		founded := firstRoster(t)
		founded.put(site)
		founded.put(twin)
		founded.Found(time.Now())
		_, err = founded.Marshal()
		require.ErrorContains(t, err, "two regions", second)

		founded.FirstLevel = level.Oldest
		_, err = reread(t, founded).Next(Change{Remove: []string{"a-1"}})
		require.NoError(t, err, "a network that has them already can still expel a member")
	}
}
