package api

// TryPolicyInPagesOf is TryPolicy with another size of page.
var TryPolicyInPagesOf = (*Service).tryPolicy
