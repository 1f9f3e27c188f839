package demo

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

const (
	fakeSeederRole     = "fake-seeder"
	fakeSeederTorrents = 22
)

// addFakeSeeder adds an account that has no client, and announces old torrents as their seeder.
func addFakeSeeder(plan *swarm.Plan) {
	m := &swarm.Member{ID: plan.Members[len(plan.Members)-1].ID + 1, Role: fakeSeederRole, UplinkBytesPerSec: community.UplinkBytesPerSec}
	for _, content := range plan.Torrents[:fakeSeederTorrents] {
		m.Visits = append(m.Visits, swarm.Visit{Content: content, Seeding: true})
	}
	plan.Members = append(plan.Members, m)
}

// showSeeding prints how much seeding time was verified, and fails if any of the fake seeder's was.
func (d *demo) showSeeding(ctx context.Context, plan *swarm.Plan) error {
	var seededMs, verifiedMs int64
	var fake api.StorageAudits
	for _, m := range plan.Members {
		audits, err := api.GetStorageAudits.Call(ctx, d.api, &api.MemberRef{ID: m.ID})
		switch {
		case err != nil:
			return err
		case m.Role == fakeSeederRole:
			fake = audits
		case m.Role != fakerRole && m.Role != "blocklist":
			seededMs, verifiedMs = seededMs+audits.SeededMs, verifiedMs+audits.VerifiedSeededMs
		}
	}
	d.say("\nSeeding time of the members who hold their data and let witnesses in: %d of %d s verified.", verifiedMs/1000, seededMs/1000)
	d.say("Seeding time of the fake seeder: %d of %d s verified.", fake.VerifiedSeededMs/1000, fake.SeededMs/1000)
	if i := slices.IndexFunc(fake.Draws, func(draw api.StorageDraw) bool { return len(draw.Tries) > 0 }); i >= 0 {
		d.say("It is told: %s", fake.Draws[i].Reason)
	}
	if fake.VerifiedSeededMs > 0 {
		return errors.New("some of the fake seeder's time was verified")
	}
	return nil
}
