package check

import (
	"slices"

	. "tidemark/audit/record"
)

// checkGateway demands that every version was served as kube-apiserver shows it, and that nobody read during a ban.
func (c *checker) checkGateway(g *Gateway) {
	for serving, at := range g.Served {
		if c.Gateway.Versions++; g.Shown[serving.Value] != serving.Digest {
			c.fail(Shown, "at %v a client got value %d with digest %x, but kube-apiserver shows %x", at, serving.Value, serving.Digest, g.Shown[serving.Value])
		}
	}
	allowed, banned := map[string]bool{}, map[string]bool{}
	for _, attempt := range g.Attempts {
		during := func(ban Ban) bool {
			return ban.User == attempt.User && ban.From < attempt.Call && attempt.Return < ban.To
		}
		if i := slices.IndexFunc(g.Bans, during); i < 0 {
			allowed[attempt.User] = allowed[attempt.User] || attempt.Allowed
		} else if c.Gateway.Banned, banned[attempt.User] = c.Gateway.Banned+1, true; attempt.Allowed {
			c.fail(Rights, "%+v was answered during %+v", attempt, g.Bans[i])
		}
	}
	for user := range allowed {
		if !allowed[user] || !banned[user] {
			c.fail(Conclusive, "%s did not both read with a right and try without it", user)
		}
	}
	c.Gateway.FromMemory = g.FromMemory.Reads + g.FromMemory.Watches
	if min(g.FromMemory.Reads, g.FromMemory.Watches, c.Gateway.Versions, len(allowed)) == 0 {
		c.fail(Conclusive, "the record lacks reads or watches from memory, versions, or users with rights")
	}
}
