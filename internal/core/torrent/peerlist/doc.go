// Package peerlist builds the reply to an announce, and limits how many addresses a member can collect from replies.
//
// It reads swarms, and changes nothing in them but what a record has been charged for its lists.
package peerlist
