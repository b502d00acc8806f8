package browse

import (
	"net"
	"os/exec"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// keep starts a browser in a job, which Windows ends when this process does, however that is.
// Kill ends it with all its children, and waits. A browser's first process may only start another, so it has ended when all have.
func keep(browser *exec.Cmd, _ *net.TCPListener, _ traces) (ended <-chan struct{}, kill func(), err error) {
	job, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return nil, nil, err
	}
	if err := startIn(job, browser); err != nil {
		windows.CloseHandle(job)
		return nil, nil, err
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		browser.Wait()
		for hasProcesses(job) {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return done, func() {
		windows.TerminateJobObject(job, 0)
		<-done
		windows.CloseHandle(job)
	}, nil
}

// startIn lets the browser run only once it is in the job, so that no child is born outside.
func startIn(job windows.Handle, browser *exec.Cmd) error {
	var limits windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION
	limits.BasicLimitInformation.LimitFlags = windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE
	_, err := windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation, uintptr(unsafe.Pointer(&limits)), uint32(unsafe.Sizeof(limits)))
	if err != nil {
		return err
	}
	browser.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.CREATE_SUSPENDED}
	if err := browser.Start(); err != nil {
		return err
	}
	if err := adopt(job, browser.Process.Pid); err != nil {
		browser.Process.Kill()
		browser.Wait()
		return err
	}
	return nil
}

func adopt(job windows.Handle, pid int) error {
	process, err := windows.OpenProcess(windows.PROCESS_SET_QUOTA|windows.PROCESS_TERMINATE|windows.PROCESS_SUSPEND_RESUME, false, uint32(pid))
	if err != nil {
		return err
	}
	defer windows.CloseHandle(process)
	if err := windows.AssignProcessToJobObject(job, process); err != nil {
		return err
	}
	if status, _, _ := windows.NewLazySystemDLL("ntdll.dll").NewProc("NtResumeProcess").Call(uintptr(process)); status != 0 {
		return windows.NTStatus(status)
	}
	return nil
}

func hasProcesses(job windows.Handle) bool {
	var counts struct { // JOBOBJECT_BASIC_ACCOUNTING_INFORMATION
		_            [4]int64
		_, _, active uint32
		_            uint32
	}
	err := windows.QueryInformationJobObject(job, windows.JobObjectBasicAccountingInformation, uintptr(unsafe.Pointer(&counts)), uint32(unsafe.Sizeof(counts)), nil)
	return err == nil && counts.active > 0
}
