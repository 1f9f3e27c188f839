package model

// StorageAudits verifies seeding time, within a witness budget that the operator sets.
const StorageAudits = Rule(Level4)

// The witness budget pays for storage audits. Audits of upload have a budget of their own.
const (
	// WitnessBudgetPPMMax is a tenth of what members download.
	WitnessBudgetPPMMax = 100_000

	defaultWitnessBudgetPPM = 2500
	// budgetedBytesMin is the least that members are taken to have downloaded, so that an idle community is audited too.
	budgetedBytesMin = 1 << 40
)

// WitnessBudget returns what storage audits may take, in millionths of what members download.
func (p *Policy) WitnessBudget() int64 { return defaultWitnessBudgetPPM + p.ExtraWitnessPPM }

// SetWitnessBudget sets what WitnessBudget returns.
func (p *Policy) SetWitnessBudget(ppm int64) { p.ExtraWitnessPPM = ppm - defaultWitnessBudgetPPM }

// StorageBudgetBytes returns what storage audits may take while members download memberBytes.
func (p *Policy) StorageBudgetBytes(memberBytes int64) int64 {
	return Scale(max(memberBytes, budgetedBytesMin), p.WitnessBudget(), Million)
}
