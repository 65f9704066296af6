package auction

// Opening is a beacon node's announcement that a block can be built for a key.
// Only openings start auctions; a builder cannot.
type Opening struct {
	Key      Key
	Proposer PublicKey
	// Attributes are what a valid block must match. Only package eth reads them.
	Attributes []byte
}

// FeedView is what a relay's own beacon nodes say about the latest slots.
// Each view replaces the one before.
type FeedView struct {
	// Connected is false while no beacon node is reachable and in sync.
	Connected bool
	// Ailing is set if those that are connected have since frozen, begun to sync, or lost their execution clients.
	Ailing bool
	// Unvouching is set if none of those that work could show that another relay's block is public.
	Unvouching bool
	// Missed is the last slot of which events may have come while nobody listened.
	Missed Slot
	// Openings has, for each slot and parent, at most one that is not abandoned. From Gloas on each root on the chain may have one.
	Openings []Opening
	// Words are about the openings, and about the auctions that only peers have announced.
	// One of those has none while the nodes are still being asked about it.
	Words []Word
	// Unplaced has the bare keys of the parents that a reorg may have taken, until the node has said how deep it went.
	Unplaced []Key
}

// Publishes reports whether some node can be given a block.
func (v FeedView) Publishes() bool { return v.Connected && !v.Ailing }

// Abandons reports whether the nodes have seen an auction's parent leave the chain.
func (v FeedView) Abandons(key Key) bool { return WordOn(v.Words, key).Stance.IsAbandoned() }

// Word is what one relay's beacon nodes say of an auction.
type Word struct {
	Key Key
	// Announced is set if they gave these very attributes.
	Announced bool
	Stance    Stance
	// Elsewhere is set while a connected one has something else in the parent's place. Unlike a stance, it never outlasts its node.
	Elsewhere bool
	// Survived is set in a tip if the node's last word had the parent on its chain, after it had dropped another root for the same hash.
	Survived bool
	// Shaken marks a Doubtful stance that counts with no announcement: some node may have dropped the parent's block, or
	// a payload that it announced unheard. OnlyShaken adds that the doubt is of the block alone, and ends when that is back.
	Shaken, OnlyShaken bool
	// Root is the parent's beacon block, from Gloas on, if the word is Announced or Placed.
	Root Hash
	// Placed is set if the nodes have had that block on their chain, and these are their last attributes for it.
	// They may since have announced the same parent hash on another.
	Placed bool
}

// WordOn finds the word on an auction. If there is none, it returns the zero Word.
func WordOn(words []Word, key Key) Word {
	for i := range words {
		if w := &words[i]; w.Key.SharesParent(&key) && w.Key.Attributes == key.Attributes {
			return words[i]
		}
	}
	return Word{}
}

// Stance is where a beacon node has an auction's parent.
type Stance uint8

// From Gloas on a beacon block may count without its payload. Only an event tells of that, though a node can be asked whether it keeps one.
const (
	// Unknown is for a block that the node lacks, or cannot place.
	Unknown Stance = iota
	// OnChain is for a parent that can be built on.
	OnChain
	// BlockOnChain leaves open whether the block's payload was found withheld while nobody listened.
	BlockOnChain
	// Doubtful means that the node may have dropped the parent. It builds without this payload, which may be late or
	// withheld. Or it never had the block that is named, and a reorg may have taken the one that was meant.
	// Or it has reported a reorg that goes as deep as the block, and has yet to give the new chain's headers.
	Doubtful
	// Withheld means that the node built on this payload, and now builds without it.
	Withheld
	// Orphaned means that a reorg has taken the block off the chain.
	Orphaned
)

// IsAbandoned reports whether the parent was on the chain and no longer is.
func (s Stance) IsAbandoned() bool { return s >= Withheld }

// IsOnChain reports whether the parent is on the chain, as far as the node has been heard.
func (s Stance) IsOnChain() bool { return s == OnChain || s == BlockOnChain }
