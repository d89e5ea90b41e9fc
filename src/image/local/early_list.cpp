#include "image/local/early_list.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/local/paths.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

constexpr std::string_view early_kind = "early";
constexpr std::string_view early_draft_kind = "draft";
constexpr Version early_copies_line{};  // no file has these digests

}  // namespace

std::string early_list_path(const std::string& root, MarkId id) {
  return joined(root, mark_name(early_kind, id));
}

Result<EarlyList> read_early_list(const std::string& root, MarkId id) {
  const std::string path = early_list_path(root, id);
  const std::optional<Status> status = status_at(AT_FDCWD, path);
  if (status ? status->owner != geteuid() : has_vanished(errno) || errno == EACCES)
    return EarlyList();
  const Fd file = open_own_mark(path, O_RDONLY);
  if (!file) return fail_errno("cannot read {}", path);
  return decode<EarlyList>(as_bytes(FERRY_TRY(read_to_end(file.get())))).value_or(EarlyList());
}

Result<> write_early_list(const std::string& root, MarkId id, const EarlyList& list) {
  const TimedDirectory marked(root);
  const std::string draft = mark_name(early_draft_kind, id);
  unlinkat(marked.top(), draft.c_str(), 0);
  const Fd file = open_below(marked.top(), draft, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  if (file && write_all(file.get(), encode(list)) && fsync(file.get()) == 0 &&
      renameat(marked.top(), draft.c_str(), marked.top(), mark_name(early_kind, id).c_str()) == 0 &&
      marked.finish_change())
    return {};
  const auto failure = fail_errno("cannot write {}", early_list_path(root, id));
  unlinkat(marked.top(), draft.c_str(), 0);
  return failure;
}

void remove_early_list(const std::string& root, MarkId id) {
  remove_mark(root, mark_name(early_draft_kind, id));
  remove_mark(root, mark_name(early_kind, id));
}

bool is_early_copy(const std::string& root, std::uint64_t inode) {
  const auto has_inode = [inode](const EarlyCopy& copy) {
    return (copy.present && copy.present->inode == inode) ||
           (copy.next && copy.next->inode == inode);
  };
  return std::ranges::any_of(marks_in(root, early_kind), [&](MarkId id) {
    return std::ranges::any_of(read_early_list(root, id).value_or(EarlyList()).copies, has_inode);
  });
}

Result<> note_early_copies(const StoredRoot& store) {
  const Fd file = FERRY_TRY(lock_ledger(store));
  FERRY_TRY(append_ledger(file.get(), Ledger({{early_copies_line, 2}})));
  return fsync(file.get()) == 0 ? Result<>() : fail_errno("cannot sync {}", store.file("ledger"));
}

bool has_early_copies(const Ledger& ledger) {
  return ledger.is_removed(early_copies_line);
}

}  // namespace ferry::image::local
