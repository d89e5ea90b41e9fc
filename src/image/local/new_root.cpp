#include "image/local/new_root.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "base/log.h"
#include "image/local/decoys.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/removal_times.h"
#include "image/local/seal.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

Result<Fd> make_file(const std::string& path) {
  Fd file = FERRY_TRY(open_guarded(path, O_WRONLY | O_CREAT | O_EXCL));
  if (fchmod(file.get(), S_IRUSR | S_IWUSR) != 0) return fail_errno("cannot make {}", path);
  return file;
}

Result<> receive_file(Stream& stream, int file) {
  for (Bytes buffer;;) {
    const ByteView piece = FERRY_TRY(receive_block(stream, buffer));
    if (piece.empty()) return {};
    FERRY_TRY(write_all(file, piece));
  }
}

}  // namespace

NewRoot::NewRoot(const Scope& scope, const RootPlan& plan, const StoreSite& site)
    : first_mount_(plan.first_mount), receipts_(plan.receipts) {
  held_.stored = {trial_store_in(site.directory),
                  {scope.job, scope.job_name, scope.group, plan.path, plan.home_node,
                   plan.left_home, plan.generation, plan.started}};
  held_.stored.is_file = plan.is_file;
  held_.stored.is_hidden = site.is_hidden;
  held_.stored.is_on_first_node = plan.home_node == scope.node;
  held_.stored.links = plan.links;
}

NewRoot::~NewRoot() {
  if (!must_remove_) return;
  const WorkingAt working(stored().record.root);
  if (const Result<> removed = remove_stored_root(stored()); !removed)
    log_warning("{}", removed.error().message);
}

Result<> NewRoot::make_missing(const std::string& path) {
  if (access(path.c_str(), F_OK) == 0 || errno != ENOENT) return {};
  FERRY_TRY(make_missing(directory_of(path)));
  std::vector<std::string>& made = stored().record.made_directories;
  if (make_guarded_directory(path)) made.insert(made.begin(), path);
  return {};
}

// systemd-tmpfiles enters no directory that is locked. The user's own cleaners cannot list this
// one, and a shell's * does not match its name.
Result<> NewRoot::create() {
  const std::string& root = stored().record.root;
  const std::string& directory = stored().directory;
  const WorkingAt working(root);
  must_remove_ = true;
  FERRY_TRY(make_missing(directory_of(directory)));
  Result<Fd> made = make_guarded_directory(directory);
  if (!made) {
    const int number = made.error().error_number;
    return number == 0 || number == ELOOP ? tl::unexpected(made.error())
                                          : refuse_root(root, number);
  }
  held_.locks.push_back(std::move(*made));
  directory_ = held_.locks.back().get();
  if (fchmod(directory_, S_IRWXU) != 0) return refuse_root(root, errno);
  held_.place = FERRY_TRY(hold_directory(directory));
  FERRY_TRY(make_files());
  receiver_ = FERRY_TRY(TreeReceiver::create(directory, stored().top()));
  if (flock(directory_, LOCK_EX) == 0 && fchmod(directory_, S_IWUSR | S_IXUSR) == 0) return {};
  return fail_errno("cannot lock {}", directory);
}

// The file "lock" gets its name when it is locked, so that no one takes the store for a left one.
Result<> NewRoot::make_files() {
  held_.locks.push_back(FERRY_TRY(make_file(stored().file("lock.new"))));
  if (flock(held_.locks.back().get(), LOCK_EX) != 0 ||
      renameat(directory_, "lock.new", directory_, "lock") != 0)
    return fail_errno("cannot lock {}", stored().directory);
  FERRY_TRY(make_file(stored().file(unfinished_mark)));
  FERRY_TRY(make_file(stored().file("canary")));
  ledger_ = FERRY_TRY(make_file(stored().file("ledger")));
  origin_ = FERRY_TRY(make_file(stored().file("origin")));
  arrived_ = FERRY_TRY(make_file(stored().file("arrived")));
  const Fd mount = FERRY_TRY(make_file(stored().file("mount")));
  FERRY_TRY(write_all(mount.get(), as_bytes(first_mount_)));
  FERRY_TRY(note_earlier_receipts(stored(), receipts_));
  ids_ = FERRY_TRY(make_file(stored().file("ids")));
  if (stored().record.generation > 1) {
    baseline_ = FERRY_TRY(make_file(stored().file("baseline")));
  } else if (linkat(directory_, "arrived", directory_, "baseline", 0) != 0) {
    return fail_errno("cannot make {}", stored().file("baseline"));
  }
  return {};
}

Result<> NewRoot::receive(Stream& stream, const RootPlan& plan, const MetadataPolicy& policy) {
  const WorkingAt working(plan.path);
  const bool is_first_store = stored().record.generation == 1;
  if (!std::exchange(has_received_, true) && !is_first_store) {
    FERRY_TRY(receive_file(stream, origin_.get()));
    FERRY_TRY(receive_file(stream, baseline_.get()));
    FERRY_TRY(receive_removal_times(stream, stored()));
  }
  stored().record.shared_directories = plan.shared_directories;
  stored().record.was_unused = plan.is_empty;
  if (plan.is_empty && !plan.is_unused)
    FERRY_TRY(open_guarded(stored().file(had_names_mark), O_WRONLY | O_CREAT, 0600));
  const TreeReceiver::Changes changes = FERRY_TRY(receive_steps(stream, policy));
  FERRY_TRY(add_decoys(stored(), changes.of_copies));
  FileStates passed;
  for (const auto& [path, state] : plan.passed) passed[path] = state.value_or(FileState());
  if (passed != FERRY_TRY(read_passed(stored()))) FERRY_TRY(write_passed(stored(), passed));
  return age_canary(stored().directory, plan.oldest);
}

Result<TreeReceiver::Changes> NewRoot::receive_steps(Stream& stream, const MetadataPolicy& policy) {
  TreeReceiver::Changes changes = FERRY_TRY(receiver_->receive(stream, policy));
  for (LedgerBatch news; !(news = FERRY_TRY(receive_message<LedgerBatch>(stream))).empty();)
    FERRY_TRY(append_ledger(ledger_.get(), Ledger(news)));
  FERRY_TRY(
      append_states((stored().record.generation == 1 ? origin_ : ids_).get(), changes.at_source));
  FERRY_TRY(append_states(arrived_.get(), changes.of_copies));
  return changes;
}

Result<> NewRoot::receive_again(Stream& stream, const MetadataPolicy& policy) {
  const WorkingAt working(stored().record.root);
  receiver_->keep_names_whole();
  FERRY_TRY(receive_steps(stream, policy));
  return sync();
}

Result<> NewRoot::sync() {
  return receiver_->sync({stored().file("origin"), stored().file("arrived"),
                          stored().file("ledger"), stored().file("ids"), stored().file("mount")});
}

Result<> NewRoot::activate() {
  const WorkingAt working(stored().record.root);
  FERRY_TRY(sync());
  stored().record.activated = file_time_now();
  FERRY_TRY(write_record(stored(), directory_));
  return check_intact(stored());
}

HeldRoot NewRoot::hand_over() {
  must_remove_ = false;
  return {held_.stored, std::move(held_.locks), std::move(held_.place)};
}

}  // namespace ferry::image::local
