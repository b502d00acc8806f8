package capture

import (
	"errors"
	"os"
	"strconv"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	attach "github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/net/bpf"
)

// A filter goes when its qdisc does, and traffic shapers replace that. From Linux 6.6 an interface also has a hook named tcx,
// which comes before all filters and needs no qdisc. The seal is put there too. Only root can see it, as with "bpftool net".
const tcxName = "hopscotch_seal"

// extended translates the kinds of instruction that sealProgram has, since tcx takes no classic BPF.
func extended(classic []bpf.Instruction) asm.Instructions {
	const mark, protocol = 8, 16 // in the kernel's __sk_buff
	program := asm.Instructions{asm.Mov.Reg(asm.R6, asm.R1)}
	for i, instruction := range classic {
		var next asm.Instructions
		switch in := instruction.(type) {
		case bpf.LoadExtension:
			next = asm.Instructions{asm.LoadMem(asm.R0, asm.R6, mark, asm.Word)}
			if in.Num == bpf.ExtProto {
				next = asm.Instructions{asm.LoadMem(asm.R0, asm.R6, protocol, asm.Word), asm.HostTo(asm.BE, asm.R0, asm.Half)}
			}
		case bpf.LoadAbsolute:
			next = asm.Instructions{asm.LoadAbs(int32(in.Off), map[int]asm.Size{1: asm.Byte, 2: asm.Half, 4: asm.Word}[in.Size])}
		case bpf.JumpIf:
			next = asm.Instructions{asm.JNE.Imm(asm.R0, int32(in.Val), strconv.Itoa(i+1+int(in.SkipTrue)))}
		case bpf.RetConstant:
			next = asm.Instructions{asm.Mov.Imm(asm.R0, int32(in.Val)), asm.Return()}
		}
		program = append(append(program, next[0].WithSymbol(strconv.Itoa(i))), next[1:]...)
	}
	return program
}

// addTCX attaches without a "link", which would end with the process.
func addTCX(link netlink.Link) error {
	overtaken, err := atTCX(link)
	if err != nil {
		return err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: tcxName, Type: ebpf.SchedCLS, Instructions: extended(sealProgram())})
	if err != nil {
		return err
	}
	defer program.Close()
	err = attach.RawAttachProgram(attach.RawAttachProgramOptions{Target: link.Attrs().Index, Program: program, Attach: ebpf.AttachTCXEgress, Anchor: attach.Head()})
	if err != nil {
		return err
	}
	return detachSeals(link, overtaken)
}

// atTCX returns an interface's programs, in order. It fails on an older kernel, or without privilege.
func atTCX(link netlink.Link) ([]attach.AttachedProgram, error) {
	found, err := attach.QueryPrograms(attach.QueryOptions{Target: link.Attrs().Index, Attach: ebpf.AttachTCXEgress})
	if err != nil {
		return nil, err
	}
	return found.Programs, nil
}

// openSeal returns nil if the program is another's, or has gone.
func openSeal(id ebpf.ProgramID) (*ebpf.Program, error) {
	program, err := ebpf.NewProgramFromID(id)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if info, err := program.Info(); err != nil || info.Name != tcxName {
		program.Close()
		return nil, err
	}
	return program, nil
}

// hasTCX reports whether a seal is the first program.
func hasTCX(link netlink.Link) bool {
	programs, _ := atTCX(link)
	if len(programs) == 0 {
		return false
	}
	first, _ := openSeal(programs[0].ID)
	return first != nil && first.Close() == nil
}

// mayUseTCX reports whether the process could find a seal there again, which takes more privilege than to attach it.
func mayUseTCX() bool {
	_, err := openSeal(0)
	return err == nil
}

func removeTCX(link netlink.Link) error {
	programs, _ := atTCX(link)
	return detachSeals(link, programs)
}

func detachSeals(link netlink.Link, among []attach.AttachedProgram) (err error) {
	for _, attached := range among {
		program, failed := openSeal(attached.ID)
		if program != nil {
			failed = attach.RawDetachProgram(attach.RawDetachProgramOptions{Target: link.Attrs().Index, Program: program, Attach: ebpf.AttachTCXEgress})
			program.Close()
		}
		err = errors.Join(err, failed)
	}
	return err
}
