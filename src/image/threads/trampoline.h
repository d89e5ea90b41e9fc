// A system call that is resumed with changed arguments runs on the trampoline. Programs may rely on
// a call preserving the registers of its arguments, so the trampoline restores them from a record.
// The records have memory of their own, since a thread's stack may have no room left.
#pragma once

#include <sys/socket.h>

#include "image/trace/tracee.h"

namespace ferry::image {

// What the kernel leaves as the result of a call that it means to restart.
constexpr std::int64_t restart_if_asked = -512;  // EINTR if a handler without SA_RESTART runs first
constexpr std::int64_t restart_always = -513;
constexpr std::int64_t restart_unless_handled = -514;  // EINTR if a signal's handler runs first
constexpr std::int64_t restart_from_block = -516;      // needs state that stays in this kernel

inline std::int64_t result_of(const Registers& registers) {
  return static_cast<std::int64_t>(registers.rax);
}

// trace/trampoline_code.h depends on the offsets of the fields.
struct Trampoline {
  std::uint64_t is_in_use = 0;   // stays set if the program jumps out of the call
  std::uint64_t size_bytes = 0;  // with the list of buffers that follows; zero ends the records
  std::uint64_t rdi = 0, rsi = 0, rdx = 0, r10 = 0, r8 = 0, rbx = 0, rip = 0;
  std::uint64_t done = 0;  // added to the result
  std::uint64_t restores_signal_mask = 0;
  std::uint64_t signal_mask = 0;
  std::uint64_t number = 0;
  std::uint64_t message_bytes = 0;  // of the message that is finished before the call goes on
  Duration deadline = Duration::max();
  timespec time_left{};
  msghdr arguments{};  // or another struct that the call takes
  // Of the program's recvmsg. If it is not zero, the last two fields of `arguments` are copied to
  // the program's own after the call.
  std::uint64_t control_room = 0;
};

// Where the trampoline's system call returns to.
Address after_trampoline_call(const RemoteMemory& memory);

// If so, %rbx has the record's address.
bool on_trampoline(const RemoteMemory& memory, const Registers& registers);

// Hands out records during one stop of a process.
class Trampolines {
 public:
  explicit Trampolines(Tracee& tracee) : tracee_(tracee) {}

  // Puts a thread's call on the trampoline, unless it is there, and has `change` edit its record.
  template <class Change>
  Result<> enter(Registers& registers, Change change, std::size_t list_bytes = 0) {
    Trampoline record = FERRY_TRY(make_record(registers, sizeof(Trampoline) + list_bytes));
    change(record);
    return tracee_.memory().store(registers.rbx, record);
  }

  // For a recvmsg that has returned with this message, its msg_controllen before. Empty if unknown.
  Result<std::optional<std::uint64_t>> control_room(const Registers& registers,
                                                    const msghdr& message) const;

 private:
  Result<Trampoline> make_record(Registers& registers, std::size_t size_bytes);
  Result<Range> allocate(std::size_t size_bytes);
  void find_free_records();

  Tracee& tracee_;
  std::multimap<std::uint64_t, Address> free_;  // by size
  Address end_ = 0;                             // of all records; zero until they have been read
};

// A thread that has stopped in a system call, with what it takes to change that call.
struct StoppedCall {
  const RemoteMemory& memory;
  int pidfd;
  Registers& registers;
  Trampolines& trampolines;
};

}  // namespace ferry::image
