package arena

import (
	"encoding/binary"
	"slices"
)

// Divide takes out the strings whose owner has an heir, and returns them as a set of their own, which those heirs own.
// Strings are only swapped until whole pages can change hands, since new memory costs more than a copy.
// moved is as for Remove, and inherited tells each heir where its string is.
func (d *Dense) Divide(heirOf func(owner uint32) (heir uint32, has bool), moved, inherited func(owner uint32, to Slot)) (taken Dense) {
	taken.classes = make([]denseClass, len(d.classes))
	for class := range uint32(len(d.classes)) {
		c, heirs := &d.classes[class], &taken.classes[class]
		if c.slots == 0 {
			continue
		}
		slot := func(index uint32) Slot { return Slot(index<<denseClassBits | class) }
		kept := d.partition(class, heirOf, moved)
		perPage := denseShapes[class].perPage.by
		keptPages := (kept + perPage - 1) / perPage
		shared := min(c.slots, keptPages*perPage) // The strings from kept up to here lie in a page that stays.
		heirs.pages, heirs.slots = slices.Clone(c.pages[keptPages:]), c.slots-shared
		for index := kept; index < shared; index++ {
			copy(taken.bytesOf(taken.take(class, func(uint32, Slot) {})), d.bytesOf(slot(index)))
		}
		c.pages, c.slots = slices.Delete(c.pages, int(keptPages), len(c.pages)), kept
		for index, owner := range taken.owners(class) {
			heir, _ := heirOf(owner)
			binary.LittleEndian.PutUint32(taken.bytesOf(slot(uint32(index))), heir)
			inherited(heir, slot(uint32(index)))
		}
	}
	return taken
}

// partition puts first the strings of a class whose owner has no heir, and counts them.
func (d *Dense) partition(class uint32, heirOf func(uint32) (uint32, bool), moved func(uint32, Slot)) uint32 {
	slot := func(index uint32) Slot { return Slot(index<<denseClassBits | class) }
	owners := d.owners(class)
	goes := func(index uint32) bool {
		_, has := heirOf(owners[index])
		return has
	}
	front, back, swapped := uint32(0), d.classes[class].slots, make([]byte, denseShapes[class].slotBytes)
	for front < back {
		switch {
		case !goes(front):
			front++
		case goes(back - 1):
			back--
		default:
			first, last := d.bytesOf(slot(front)), d.bytesOf(slot(back-1))
			copy(swapped, first)
			copy(first, last)
			copy(last, swapped)
			moved(owners[back-1], slot(front))
			front, back = front+1, back-1
		}
	}
	return front
}

// owners lists those of a class's strings. In a loop of their own the reads wait for memory together.
func (d *Dense) owners(class uint32) []uint32 {
	owners := make([]uint32, d.classes[class].slots)
	for index := range uint32(len(owners)) {
		owners[index] = binary.LittleEndian.Uint32(d.bytesOf(Slot(index<<denseClassBits | class)))
	}
	return owners
}
