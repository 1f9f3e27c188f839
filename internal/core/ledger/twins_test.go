package ledger

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// passkeyStory is who runs a client with member 1's passkey, at the address that the site confirms.
type passkeyStory struct {
	owner, thief *auditedClient
}

// auditedClient counts what it sends, times a factor. A neighbour who reads each request downloads a multiple of it unannounced.
type auditedClient struct {
	port                   uint32
	factor, neighbourTakes int64
}

// play returns all that the member shard is sent, and the standing that follows.
func (story passkeyStory) play(t *testing.T, how evidence.TrialResult) (input []byte, _ judge.Standing) {
	f := start(t)
	f.say(1, homeEndpoint.Address, true)
	for _, client := range []*auditedClient{story.owner, story.thief} {
		for i := 0; client != nil && i < 30; i++ {
			how.Passkey, how.Number = 1, call(f, NumberTrials, NumberRequest{ID: 1 + f.seq, Members: MemberIDs{1}, Key: [16]byte{byte(1 + f.seq)}})[0]
			take := int64(32) << (model.Mix(how.Number) % 10)
			claimed := client.factor * (take + client.neighbourTakes*take)
			batch := outbox.Batch{
				Usage: []outbox.Usage{{Member: 1, Uploaded: claimed, Endpoint: outbox.Endpoint{Address: homeEndpoint.Address, Port: client.port}}},
				Findings: []evidence.Finding{{Version: evidence.Version2, Member: 1, WindowStartMs: f.NowMs, Claimed: claimed, Trials: []evidence.Trial{{
					Kind: model.AuditTrial, Member: 1, Host: model.HostID(1 + how.Number%12), TakeBytes: take, Claimed: claimed,
					Period: model.Period{FromMs: f.NowMs, ToMs: f.NowMs + windowMs}, TrialResult: how,
				}}}},
			}
			input = codec.Append(input, &batch)
			f.deliver(batch)
		}
	}
	f.claim(1, mebibyte, mebibyte)
	account := call(f, GetMember, 1)
	if account.Standing != judge.Convicted && account.Credited < mebibyte {
		t.Errorf("a member that is only %s is credited %d bytes of a backed MiB", account.Standing, account.Credited)
	}
	return input, account.Standing
}

func TestTheseHonestMembersSendWhatATriplerDoes(t *testing.T) {
	tripler, framed := &auditedClient{port: 6881, factor: 3}, &auditedClient{port: 6881, factor: 1, neighbourTakes: 2}
	for name, c := range map[string]struct {
		honest passkeyStory
		how    evidence.TrialResult
		want   judge.Standing
	}{
		"a thief at the address of an owner who has never announced": {passkeyStory{thief: tripler}, evidence.TrialResult{Dialled: true, Concealed: true}, judge.Convicted},
		"a neighbour who reads trials by TCP":                        {passkeyStory{owner: framed}, evidence.TrialResult{Dialled: true}, judge.Suspect},
		"a neighbour who relays the member's calls to the witnesses": {passkeyStory{owner: framed}, evidence.TrialResult{Concealed: true}, judge.Suspect},
	} {
		honest, standing := c.honest.play(t, c.how)
		if cheat, _ := (passkeyStory{owner: tripler}).play(t, c.how); !bytes.Equal(honest, cheat) || standing != c.want {
			t.Errorf("%s: the inputs are equal: %t, and the member is %s", name, bytes.Equal(honest, cheat), standing)
		}
	}
}
