package peers

import (
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A few of a region's followers are hubs. They pull from its voters, and the rest pull from them. So a voter
// feeds four followers until its region has some 200, and nobody's gossip grows faster than the root of the roster.
const hubsPerVoter = 2

// Sources returns up to three relays from which a follower may pull, in its order of preference.
//
// Neighbours in the roster are the likeliest to share a machine. So each hub heads a run
// of them, whose first source it is, and their second is the hub that is farthest from it.
func Sources(r *roster.Roster, follower roster.Member) []roster.RelayID {
	voters, followers := r.Voters(follower.Region), r.Followers(follower.Region)
	crowd := len(followers)
	hubs := make([]roster.RelayID, min(crowd, max(hubsPerVoter*len(voters), int(math.Ceil(math.Sqrt(float64(crowd)))))))
	for run := range hubs {
		hubs[run] = followers[(run*crowd+len(hubs)-1)/len(hubs)]
	}
	run, above := slices.Index(followers, follower.ID)*len(hubs)/crowd, hubs
	if hubs[run] == follower.ID {
		above = voters
	}
	n := len(above)
	return []roster.RelayID{above[run%n], above[(run+(n+1)/2)%n], above[(run+(n+3)/4)%n]}[:min(n, 3)]
}
