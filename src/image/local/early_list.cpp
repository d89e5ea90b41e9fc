#include "image/local/early_list.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/files/file.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/proc.h"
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

Fd make_early_draft(int root) {
  return open_below(root, ".", O_TMPFILE | O_RDWR, S_IRUSR | S_IWUSR);
}

bool link_early_draft(int draft, int directory, const std::string& name) {
  return linkat(AT_FDCWD, path_to(draft).c_str(), directory, name.c_str(), AT_SYMLINK_FOLLOW) == 0;
}

// A link cannot replace a file, so the draft has a name of its own for an instant.
bool replace_by_early_draft(const std::string& root, MarkId id, int draft, int directory,
                            const std::string& name) {
  const TimedDirectory marked(root);
  const std::string interim = mark_name(early_draft_kind, id);
  unlinkat(marked.top(), interim.c_str(), 0);
  if (!link_early_draft(draft, marked.top(), interim)) return false;
  if (renameat(marked.top(), interim.c_str(), directory, name.c_str()) == 0)
    return marked.finish_change();
  const int reason = errno;
  unlinkat(marked.top(), interim.c_str(), 0);
  errno = reason;
  return false;
}

Result<> write_early_list(const std::string& root, MarkId id, const EarlyList& list) {
  const Fd top = FERRY_TRY(open_guarded(root, O_PATH | O_DIRECTORY));
  const Fd file = make_early_draft(top.get());
  if (file && write_all(file.get(), encode(list)) && fsync(file.get()) == 0 &&
      replace_by_early_draft(root, id, file.get(), top.get(), mark_name(early_kind, id)))
    return {};
  return fail_errno("cannot write {}", early_list_path(root, id));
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
