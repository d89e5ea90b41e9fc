// A seccomp filter that hands a few calls of a static program to the owner service. A signal's
// handler that does not restart calls would make those fail with EINTR, and a filter outlasts an
// exec. So the filter takes only the calls of one instruction, at which EINTR cannot show:
// - That of a Go program without C code of its own, whose handlers all restart calls.
// - That of glibc's or musl's kill, which the owner service changes so that it repeats itself.
// The caller may be a child of vfork, so this allocates nothing.
#pragma once

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <span>
#include <string_view>

#include "image/keeper/owner_requests.h"
#include "image/keeper/static_programs.h"

namespace ferry::image::keeper {

// With SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV of Linux 5.19, no call is answered twice.
constexpr unsigned call_filter_flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | 1U << 5 |
                                       SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH |
                                       SECCOMP_FILTER_FLAG_SPEC_ALLOW;

// Go's Syscall6 moves its arguments, and enters the kernel.
constexpr std::string_view go_call_code =
    "\x49\x89\xf2\x48\x89\xfa\x48\x89\xce\x48\x89\xdf\x0f\x05";

// A C library's kill, and the bytes that replace its start. Those begin with:
// mov eax, SYS_kill; syscall; cmp al, -EINTR; je start
struct KillCode {
  std::string_view original;
  std::string_view repeating;
};
constexpr std::size_t kill_call_bytes = 7;  // to the end of the system call
constexpr std::array<KillCode, 2> kill_codes{
    {// glibc has: mov eax, SYS_kill; syscall; cmp rax, -4095; jae error; ret
     // The replacement ends with: test eax, eax; js error; ret
     {{"\xb8\x3e\0\0\0\x0f\x05\x48\x3d\x01\xf0\xff\xff\x73\x01\xc3", 16},
      {"\xb8\x3e\0\0\0\x0f\x05\x3c\xfc\x74\xf5\x85\xc0\x78\x01\xc3", 16}},
     // musl has: movsxd rdi, edi; movsxd rsi, esi; mov eax, SYS_kill; syscall; mov rdi, rax
     // The kernel reads only 32 bits of each argument. The replacement ends with a nop.
     {{"\x48\x63\xff\x48\x63\xf6\xb8\x3e\0\0\0\x0f\x05\x48\x89\xc7", 16},
      {"\xb8\x3e\0\0\0\x0f\x05\x3c\xfc\x74\xf5\x66\x90", 13}}}};

// A program at a random address keeps only these bits of each address.
constexpr std::uint32_t place_in_page = 0xfff;

struct CallFilter {
  enum class Kind : std::uint8_t { kill, go_signals, go_signals_and_owners, kill_in_any_page };

  Kind kind = Kind::kill;
  std::uint32_t address = 0;  // just after the instruction

  // Only root can read a process's filter. So the process notes it in its soft RLIMIT_LOCKS, which
  // Linux ignores, and which children and later programs inherit like the filter.
  static constexpr std::uint64_t note_prefix = 0x7fe441;

  std::uint64_t as_limit() const {
    return note_prefix << 40 | std::uint64_t{static_cast<std::uint8_t>(kind)} << 32 | address;
  }

  static std::optional<CallFilter> from_limit(std::uint64_t limit) {
    if (limit >> 40 != note_prefix) return std::nullopt;
    return CallFilter{static_cast<Kind>(limit >> 32), static_cast<std::uint32_t>(limit)};
  }

  static std::optional<CallFilter> of(int thread) {
    rlimit limit{};
    syscall(SYS_prlimit64, thread, RLIMIT_LOCKS, nullptr, &limit);
    return from_limit(limit.rlim_cur);
  }

  bool changes_code() const { return kind == Kind::kill || kind == Kind::kill_in_any_page; }

  // A C library calls set_tid_address once, before its program can have a handler.
  std::span<const unsigned> calls() const {
    static constexpr std::array<unsigned, 9> all{SYS_set_tid_address, SYS_kill,   SYS_pidfd_open,
                                                 SYS_newfstatat,      SYS_fstat,  SYS_statx,
                                                 SYS_fchownat,        SYS_fchown, SYS_getgroups};
    if (changes_code()) return std::span(all).first(2);
    return std::span(all).subspan(1, kind == Kind::go_signals ? 2 : std::dynamic_extent);
  }
};

// The number comes first, so that the kernel lets other calls pass without running the filter.
struct CallFilterCode {
  explicit CallFilterCode(const CallFilter& filter) {
    constexpr std::uint32_t address = offsetof(seccomp_data, instruction_pointer);
    const auto count = static_cast<std::uint8_t>(filter.calls().size());
    const bool in_any_page = filter.kind == CallFilter::Kind::kill_in_any_page;
    const std::uint8_t tests = in_any_page ? 6 : 4;
    load(offsetof(seccomp_data, arch));
    jump(AUDIT_ARCH_X86_64, 0, count + 1);
    load(offsetof(seccomp_data, nr));
    for (std::uint8_t left = count; const unsigned call : filter.calls())
      jump(call, left-- + (call == SYS_set_tid_address ? tests : 0), 0);
    leave(SECCOMP_RET_ALLOW);
    load(address);
    if (in_any_page) {
      // That may be the place of a dynamic child's kill too. The preloaded library repeats that
      // call, but not killpg, so only a positive pid is taken.
      add(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, place_in_page));
      jump(filter.address & place_in_page, 0, 4);
      load(offsetof(seccomp_data, args));
      jump(0, 2, 0);
      add(BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, INT32_MAX, 1, 0));
    } else {
      jump(filter.address, 0, 3);
      load(address + 4);
      jump(0, 0, 1);
    }
    leave(SECCOMP_RET_USER_NOTIF);
    leave(SECCOMP_RET_ALLOW);
  }

  std::array<sock_filter, 20> steps{};
  std::uint16_t size = 0;

 private:
  void add(sock_filter step) { steps[size++] = step; }
  void load(std::uint32_t at) { steps[size++] = BPF_STMT(BPF_LD | BPF_W | BPF_ABS, at); }
  void leave(std::uint32_t action) { steps[size++] = BPF_STMT(BPF_RET | BPF_K, action); }
  void jump(std::uint32_t value, std::uint8_t if_equal, std::uint8_t if_not) {
    steps[size++] = BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, if_equal, if_not);
  }
};

// Where the program will have that code, or zero. Go's runtime comes first in a program's text and
// the C library last, so a large program is not read whole.
inline std::uint32_t find_code(int file, const Elf64_Phdr& text, std::string_view code,
                               bool is_at_start) {
  constexpr std::uint64_t searched_bytes = 4 << 20;
  const std::uint64_t size = std::min(text.p_filesz, searched_bytes);
  const std::uint64_t start = is_at_start ? 0 : text.p_filesz - size;
  std::array<char, 2048> piece{};
  for (std::uint64_t at = start; at < start + size; at += piece.size() - code.size()) {
    const long count = syscall(SYS_pread64, file, piece.data(), piece.size(), text.p_offset + at);
    if (const void* found = memmem(piece.data(), std::max(count, 0L), code.data(), code.size()))
      return text.p_vaddr + at + (static_cast<const char*>(found) - piece.data());
  }
  return 0;
}

// A program for this machine, with the segment that has its code.
struct ProgramText {
  int file = -1;
  Elf64_Ehdr header{};
  Elf64_Phdr text{};

  static std::optional<ProgramText> of(int file) {
    Elf64_Ehdr header{};
    if (!read_record(file, 0, header) || std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 ||
        header.e_machine != EM_X86_64)
      return std::nullopt;
    const auto text = find_segment(file, [](const Elf64_Phdr& each) {
      return each.p_type == PT_LOAD && (each.p_flags & PF_X) != 0;
    });
    if (!text || text->p_vaddr + text->p_filesz > UINT32_MAX) return std::nullopt;
    return ProgramText{file, header, *text};
  }

  bool has(std::uint32_t type) const {
    return find_segment(file, [type](const auto& each) { return each.p_type == type; }).has_value();
  }

  // glibc has storage for each thread. Go's own linker, which takes no C code of the program's,
  // makes no table for C's unwinder.
  bool may_be_pure_go() const {
    return header.e_type == ET_EXEC && !has(has(PT_INTERP) ? PT_GNU_EH_FRAME : PT_TLS);
  }

  // The address of a static program's kill, and its form.
  std::optional<std::pair<std::uint32_t, KillCode>> find_kill() const {
    if (has(PT_INTERP)) return std::nullopt;
    for (const KillCode& code : kill_codes) {
      if (const std::uint32_t start = find_code(file, text, code.original, false))
        return std::pair(start, code);
    }
    return std::nullopt;
  }
};

// An ordinary user's filter costs the process the rights of set-ID programs, which it lacks only in
// a user namespace.
inline std::optional<CallFilter> call_filter_for(int file) {
  const std::optional<ProgramText> program = ProgramText::of(file);
  if (!program || (program->has(PT_INTERP) && !program->may_be_pure_go())) return std::nullopt;
  const bool hides_owners = syscall(SYS_access, owner_service_path, F_OK) == 0;
  struct stat status{};
  syscall(SYS_fstat, file, &status);
  if (CallFilter::of(0) || syscall(SYS_access, process_service_path, W_OK) != 0 ||
      (!hides_owners && geteuid() != 0) || is_tool_of_c_library(status))
    return std::nullopt;
  using Kind = CallFilter::Kind;
  if (const std::uint32_t start =
          program->may_be_pure_go() ? find_code(file, program->text, go_call_code, true) : 0)
    return CallFilter{
        hides_owners && !program->has(PT_INTERP) ? Kind::go_signals_and_owners : Kind::go_signals,
        static_cast<std::uint32_t>(start + go_call_code.size())};
  const auto kill = program->find_kill();
  if (!kill) return std::nullopt;
  return CallFilter{program->header.e_type == ET_EXEC ? Kind::kill : Kind::kill_in_any_page,
                    static_cast<std::uint32_t>(kill->first + kill_call_bytes)};
}

// Before the exec of that program. If the kernel cannot, the program runs without the filter.
void filter_calls_of(const char* path);

}  // namespace ferry::image::keeper
