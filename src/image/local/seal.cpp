#include "image/local/seal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/hang_watch.h"
#include "base/log.h"
#include "base/text.h"
#include "image/files/file.h"
#include "image/local/guarded.h"
#include "image/local/in_time.h"
#include "image/local/paths.h"
#include "image/local/status.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

constexpr std::string_view seal_kind = "seal";
constexpr std::string_view receipt_kind = "receipt";
constexpr const char* earlier_receipts_file = "receipts";

enum class SyncFirst : bool { no, yes };

bool write_mark_now(const std::string& root, const std::string& name, ByteView bytes,
                    SyncFirst sync) {
  if (const Fd disk = open_guarded(root, O_RDONLY | O_DIRECTORY).value_or(Fd());
      !disk || (sync == SyncFirst::yes && syncfs(disk.get()) != 0))
    return false;
  const TimedDirectory marked(root);
  unlinkat(marked.top(), name.c_str(), 0);
  const Fd file = open_below(marked.top(), name, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  if (file && write_all(file.get(), bytes) && fsync(file.get()) == 0 && marked.finish_change())
    return true;
  log_info("files: {} cannot take {}: {}", root, name, std::strerror(errno));
  if (file && unlinkat(marked.top(), name.c_str(), 0) == 0) marked.finish_change();
  return false;
}

bool write_mark(const std::string& root, const std::string& name, const Bytes& bytes,
                SyncFirst sync) {
  return in_time([=] { return Result<bool>(write_mark_now(root, name, bytes, sync)); })
      .value_or(false);
}

template <class Mark>
std::optional<Mark> read_mark(const Fd& file) {
  const Result<Mark> mark = read_to_end(file.get()).and_then([](const std::string& text) {
    return decode<Mark>(as_bytes(text));
  });
  return mark ? std::optional(*mark) : std::nullopt;
}

}  // namespace

std::string mark_name(std::string_view kind, MarkId id) {
  return fmt::format("{}{}-{:016x}", store_prefix, kind, id);
}

TimedDirectory::TimedDirectory(const std::string& path)
    : TimedDirectory(open_guarded(path, O_RDONLY | O_DIRECTORY).value_or(Fd())) {}

bool TimedDirectory::finish_change() const {
  if (!status_) return false;
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, to_timespec(status_->times.modified)};
  futimens(top(), times.data());
  return fsync(top()) == 0;
}

// In a directory like /tmp, another user may have taken the name.
Fd open_own_mark(const std::string& path, int flags) {
  Fd file = open_guarded(path, flags | O_NONBLOCK).value_or(Fd());
  const std::optional<Status> status = status_at(file.get(), "");
  return status && S_ISREG(status->mode) && status->owner == geteuid() ? std::move(file) : Fd();
}

void remove_mark(const std::string& root, const std::string& name) {
  works_in_time([root, name] {
    const TimedDirectory marked(root);
    return unlinkat(marked.top(), name.c_str(), 0) == 0 && marked.finish_change();
  });
}

std::vector<MarkId> marks_in(const std::string& root, std::string_view kind) {
  const WorkingAt working(root);
  const std::string prefix = fmt::format("{}{}-", store_prefix, kind);
  const Fd top = open_guarded(root, O_RDONLY | O_DIRECTORY).value_or(Fd());
  if (!top) return {};
  keep_access_time(top.get());
  std::vector<MarkId> ids;
  for (const Name& name : list_names(top.get()).value_or(std::vector<Name>())) {
    if (has_prefix_and_id(name.text, prefix))
      ids.push_back(parse_number<MarkId>(name.text.substr(prefix.size()), 16).value_or(0));
  }
  return ids;
}

std::vector<MarkId> seals_in(const std::string& root) {
  return marks_in(root, seal_kind);
}

MarkId seal_id(std::uint64_t job, const std::string& first_node) {
  return digest_of(as_bytes(fmt::format("{:x} {}", job, first_node)));
}

std::string seal_path(const std::string& root, MarkId id) {
  return joined(root, mark_name(seal_kind, id));
}

bool write_seal(const std::string& root, MarkId id, const Seal& seal) {
  return write_mark(root, mark_name(seal_kind, id), encode(seal), SyncFirst{seal.has_all_files});
}

void renew_seal(const std::string& root, MarkId id) {
  const WorkingAt working(root);
  const Fd file = open_own_mark(seal_path(root, id), O_WRONLY);
  if (file && futimens(file.get(), nullptr) == 0) fsync(file.get());
}

std::optional<Seal> read_seal(const std::string& root, MarkId id) {
  const WorkingAt working(root);
  const Fd file = open_own_mark(seal_path(root, id), O_RDONLY);
  std::optional<Seal> seal = file ? read_mark<Seal>(file) : std::nullopt;
  if (seal) seal->renewed = status_at(file.get(), "").value_or(Status()).times.modified;
  return seal;
}

void remove_seal(const std::string& root, MarkId id) {
  remove_mark(root, mark_name(seal_kind, id));
}

MarkId receipt_id(const StoredRoot& copy) {
  return digest_of(as_bytes(last_name_of(copy.directory)));
}

bool write_receipt(const std::string& root, MarkId id, DiskReceipt receipt) {
  receipt.boot_id = boot_id();
  receipt.written = unix_time();
  return write_mark(root, mark_name(receipt_kind, id), encode(receipt), SyncFirst::yes);
}

std::optional<DiskReceipt> read_receipt(const std::string& root, MarkId id) {
  const WorkingAt working(root);
  const Fd file = open_own_mark(joined(root, mark_name(receipt_kind, id)), O_RDONLY);
  return file ? read_mark<DiskReceipt>(file) : std::nullopt;
}

void remove_receipt(const std::string& root, MarkId id) {
  remove_mark(root, mark_name(receipt_kind, id));
}

// One that leaves paths out cannot be passed on by its id alone.
std::vector<MarkId> receipts_in(const std::string& root) {
  std::vector<MarkId> ids = marks_in(root, receipt_kind);
  std::erase_if(ids, [&](MarkId id) {
    const auto receipt = read_receipt(root, id);
    return !receipt || !receipt->left_out.empty();
  });
  return ids;
}

Result<> note_earlier_receipts(const StoredRoot& copy, const std::vector<MarkId>& ids) {
  if (ids.empty()) return {};
  const Fd file = FERRY_TRY(open_guarded(copy.file(earlier_receipts_file), O_WRONLY | O_CREAT));
  if (fchmod(file.get(), S_IRUSR | S_IWUSR) != 0)
    return fail_errno("cannot open up {}", copy.file(earlier_receipts_file));
  return write_all(file.get(), encode(ids));
}

std::vector<MarkId> earlier_receipts(const StoredRoot& copy) {
  const std::string text = read_guarded(copy.file(earlier_receipts_file)).value_or("");
  return decode<std::vector<MarkId>>(as_bytes(text)).value_or(std::vector<MarkId>());
}

}  // namespace ferry::image::local
