#include "image/source/mapped_descriptors.h"

#include <sys/mman.h>

#include <csignal>

#include "image/files/mounts.h"
#include "image/lent_memfd.h"
#include "image/memory/vm_flags.h"

namespace ferry::image {
namespace {

// Only such a mapping joins a new one. To copy a page of a private one would unlock that.
bool is_plain(const Mapping& mapping) {
  const auto has = [&](std::string_view flag) { return has_flag(mapping.vm_flags, flag); };
  // The destination fills a file that is gone through the mapping, so that must be able to write.
  const bool can_be_filled = mapping.contents != Contents::all_pages || mapping.file_writable;
  return can_be_filled && mapping.numa_policy.mode == 0 && mapping.guards.empty() &&
         (has("ac") || has("nr") || has("ms") || !has("wr")) && (has("ms") || !has("lo")) &&
         std::ranges::none_of(std::array{"sl", "de", "ht", "gu", "mg", "uw"}, has);
}

// mremap refuses to span two mappings with EFAULT, and finds no room to grow one. The second call
// has the answer.
void ask_whether_joined(Calls& calls, Address place) {
  calls.attempt(SYS_munlock, place, 2 * page_bytes);
  calls.attempt(SYS_mremap, place, 2 * page_bytes, 3 * page_bytes, 0);
}

// Maps two pages from the descriptor. Nothing if even they stay apart, as on some file systems.
Result<std::optional<bool>> map_two_pages(Tracee& tracee, const Mapping& mapping, int number,
                                          Address place) {
  // A mapping that has once been writable stays counted as committed.
  const int protection = mapping.protection | (has_flag(mapping.vm_flags, "ac") ? PROT_WRITE : 0);
  Calls calls(tracee);
  for (const std::uint64_t offset : {std::uint64_t{0}, page_bytes}) {
    calls.attempt(SYS_mmap, place + offset, page_bytes, protection, mapping.flags | MAP_FIXED,
                  number, mapping.offset + offset);
  }
  ask_whether_joined(calls, place);
  calls.attempt(SYS_mprotect, place, 2 * page_bytes, mapping.protection);
  for (const int advice : mapping.advice) calls.attempt(SYS_madvise, place, 2 * page_bytes, advice);
  FERRY_TRY(calls.run());
  if (calls.result(0) == -EACCES || calls.result(0) == -EBADF) return false;
  if (calls.result(1) < 0 || calls.result(3) != -ENOMEM) return std::nullopt;
  return true;
}

constexpr int moving = MREMAP_MAYMOVE | MREMAP_FIXED;

using Page = std::array<std::byte, page_bytes>;

// A process that lacks a page must never run again.
Result<> restore_page(Tracee& tracee, Address home, const Page& page) {
  if (tracee.memory().load<Page>(home).value_or(Page{~page[0]}) == page ||
      tracee.memory().store(home, page))
    return {};
  kill(tracee.pid(), SIGKILL);
  return fail("its page at {:#x} could not be put back, so it was killed", home);
}

// Leaves a page at `copy` that has the mapping's open file and was never written. A written page
// goes along with a copy, and would keep it from joining. So that moves on, and then home, all in
// one batch. If the batch ends early, as near vm.max_map_count, the page's bytes are written back.
Result<bool> copy_first_page(Tracee& tracee, const Mapping& mapping, Address copy, Address spare) {
  const Address home = mapping.range.start;
  Calls calls(tracee);
  if ((mapping.flags & MAP_SHARED) != 0) {
    calls.attempt(SYS_mremap, home, 0, page_bytes, moving, copy);
    return FERRY_TRY(calls.run()) == copy;
  }
  const bool is_written = mapping.contents != Contents::none;
  const Result<Page> page = is_written ? tracee.memory().load<Page>(home) : Page();
  if (!page) return false;
  calls.add("move a page", SYS_mremap, home, page_bytes, page_bytes, moving | MREMAP_DONTUNMAP,
            copy);
  calls.add("move a page", SYS_mremap, copy, page_bytes, page_bytes, moving | MREMAP_DONTUNMAP,
            spare);
  calls.add("move a page", SYS_mremap, spare, page_bytes, page_bytes, moving, home);
  if (calls.run()) return true;
  if (is_written) FERRY_TRY(restore_page(tracee, home, *page));
  return false;
}

// Puts a page of the mapping in place of the first of the two.
Result<std::optional<bool>> joins_second_page(Tracee& tracee, const Mapping& mapping,
                                              Address place) {
  const Address copy = place + 3 * page_bytes;
  if (!FERRY_TRY(copy_first_page(tracee, mapping, copy, copy + 2 * page_bytes)))
    return std::nullopt;
  Calls calls(tracee);
  calls.attempt(SYS_mremap, copy, page_bytes, page_bytes, moving, place);
  ask_whether_joined(calls, place);
  FERRY_TRY(calls.run());
  if (calls.result(0) < 0) return std::nullopt;
  return calls.result(2) == -ENOMEM;
}

// Nothing if that cannot be found out.
Result<std::optional<bool>> is_made_from(Tracee& tracee, const Mapping& mapping, int number) {
  constexpr std::uint64_t room_bytes = 7 * page_bytes;  // with a gap after each use
  Calls calls(tracee);
  calls.add("map memory", SYS_mmap, 0, room_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const Address place = FERRY_TRY(calls.run());
  std::optional<bool> answer = FERRY_TRY(map_two_pages(tracee, mapping, number, place));
  if (answer == true) answer = FERRY_TRY(joins_second_page(tracee, mapping, place));
  calls.add("unmap memory", SYS_munmap, place, room_bytes);
  FERRY_TRY(calls.run());
  return answer;
}

// The process borrows another one's descriptor for the question, if the kernel lets it.
Result<std::optional<bool>> is_made_from_other(Tracee& tracee, const Mapping& mapping,
                                               DescriptorId id) {
  Calls calls(tracee);
  calls.attempt(SYS_pidfd_open, id.first, 0);
  const auto pidfd = static_cast<int>(FERRY_TRY(calls.run()));
  calls.attempt(SYS_pidfd_getfd, pidfd, id.second, 0);
  calls.attempt(SYS_close, pidfd);
  FERRY_TRY(calls.run());
  const auto number = static_cast<int>(calls.result(0));
  if (number < 0) return std::nullopt;
  Result<std::optional<bool>> answer = is_made_from(tracee, mapping, number);
  calls.attempt(SYS_close, number);
  FERRY_TRY(calls.run());
  return answer;
}

// Any close would end those.
bool has_posix_lock(const Image& process, const File& file) {
  const auto is_on_file = [&](const Lock& lock) {
    return lock.kind == Lock::Kind::of_process && lock.inode == file.stamp.inode;
  };
  return std::ranges::any_of(process.resources.descriptors, [&](const Descriptor& descriptor) {
    return std::ranges::any_of(descriptor.locks, is_on_file);
  });
}

// An open file from which a mapping may have been made.
struct Candidate {
  DescriptorId first;                  // in the tree
  std::optional<std::int32_t> number;  // in the mapping's process
};

class Finder {
 public:
  Finder(const TreeImage& image, const AcceptedLosses& accepted)
      : files_(image.files.files), accepted_(accepted) {
    for (const Image& process : image.processes) {
      for (const Descriptor& descriptor : process.resources.descriptors) {
        if (std::holds_alternative<OpenFile>(descriptor.target))
          open_files_[{process.pid, descriptor.number}] = &descriptor;
      }
    }
  }

  Result<> find_all(Tracee& tracee, Image& process) const {
    std::map<FileIndex, std::vector<Candidate>> candidates = candidates_of(process);
    for (Mapping& mapping : process.resources.layout.mappings) {
      if (mapping.file && files_.at(*mapping.file).path != lent_memfd_path)
        FERRY_TRY(find(tracee, process, mapping, candidates[*mapping.file]));
    }
    return {};
  }

 private:
  // Its own come first. It may also have inherited a mapping, and closed the descriptor. But the C
  // library opens code and the system's data all the time, and keeps neither open.
  std::map<FileIndex, std::vector<Candidate>> candidates_of(const Image& process) const {
    std::map<FileIndex, std::vector<Candidate>> candidates;
    auto others = open_files_;
    for (const Descriptor& descriptor : process.resources.descriptors) {
      DescriptorId first{process.pid, descriptor.number};
      if (const auto* shared = std::get_if<SharedDescriptor>(&descriptor.target))
        first = {shared->pid, shared->number};
      if (const auto open = others.extract(first))
        candidates[std::get<OpenFile>(open.mapped()->target).file].push_back(
            {first, descriptor.number});
    }
    for (const auto& [first, descriptor] : others) {
      const FileIndex index = std::get<OpenFile>(descriptor->target).file;
      const File& file = files_.at(index);
      if (!descriptor->locks.empty() || !(file.executed || file.path.starts_with("/usr/")))
        candidates[index].push_back({first});
    }
    return candidates;
  }

  Result<> find(Tracee& tracee, const Image& process, Mapping& mapping,
                const std::vector<Candidate>& candidates) const {
    if (candidates.empty()) return {};
    const File& file = files_.at(*mapping.file);
    if (!is_plain(mapping)) return settle_doubt(tracee, file);
    bool is_in_doubt = false;
    for (const auto& [first, number] : candidates) {
      std::optional<bool> answer;
      if (number) {
        answer = FERRY_TRY(is_made_from(tracee, mapping, *number));
      } else if (!has_posix_lock(process, file)) {
        answer = FERRY_TRY(is_made_from_other(tracee, mapping, first));
      }
      if (answer == true) {
        mapping.descriptor = first;
        return {};
      }
      is_in_doubt |= !answer;
    }
    return is_in_doubt ? settle_doubt(tracee, file) : Result<>();
  }

  // On overlayfs a mapping has an open file of its own, in the layer below, and so keeps no lock.
  // The error is transient, since the file may soon be closed.
  Result<> settle_doubt(const Tracee& tracee, const File& file) const {
    if (file.kind != FileKind::memfd &&
        type_at(file.path, FERRY_TRY(read_mounts(tracee.pid()))) == "overlay")
      return {};
    Result<> outcome = accepted_.check(
        Loss::attributes,
        "ferry cannot tell from which descriptor it has mapped {}, and a file that is both locked "
        "and mapped would lose its lock when it is closed",
        file.path);
    if (!outcome) outcome.error().transient = true;
    return outcome;
  }

  const std::vector<File>& files_;
  const AcceptedLosses& accepted_;
  std::map<DescriptorId, const Descriptor*> open_files_;
};

}  // namespace

Result<> find_mapped_descriptors(FrozenTree& tree, TreeImage& image,
                                 const AcceptedLosses& accepted) {
  const Finder finder(image, accepted);
  for (Image& process : image.processes)
    FERRY_TRY(finder.find_all(tree.process(process).tracee(), process));
  return {};
}

}  // namespace ferry::image
