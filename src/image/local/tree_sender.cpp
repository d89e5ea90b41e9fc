#include "image/local/tree_sender.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "image/files/file.h"
#include "image/files/reserved_space.h"
#include "image/local/changes.h"
#include "image/local/parallel.h"
#include "image/local/paths.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

// Collects steps into batches.
class StepWriter {
 public:
  explicit StepWriter(Stream& stream) : stream_(stream) {}

  Result<> put(step::Step next) {
    constexpr std::size_t usual_step_bytes = 256;
    const auto* const write = std::get_if<step::Write>(&next);
    bytes_ += usual_step_bytes + (write != nullptr ? write->bytes.size() : 0);
    batch_.push_back(std::move(next));
    return bytes_ < block_bytes ? Result<>() : flush();
  }

  Result<> end() {
    if (!batch_.empty()) FERRY_TRY(flush());
    return flush();
  }

 private:
  Result<> flush() {
    bytes_ = 0;
    FERRY_TRY(check_not_abandoned());
    return send_message(stream_, std::exchange(batch_, {}));
  }

  Stream& stream_;
  step::Batch batch_;
  std::size_t bytes_ = 0;
};

// To read a link's target may change its time of access.
bool is_same_status(Status before, const Status& now) {
  if (S_ISLNK(now.mode)) before.accessed = now.accessed;
  return before == now;
}

bool is_same_version(const Status& before, const Status& now) {
  return before.id == now.id && before.times == now.times && before.size == now.size;
}

// An overlay passes this call on to the layer that has the file, and only a disk answers it.
bool has_disk_blocks(const Fd& file) {
  fiemap first_byte{.fm_length = 1};
  return ioctl(file.get(), FS_IOC_FIEMAP, &first_byte) == 0;
}

Result<Fd> duplicate(const Fd& file) {
  Fd copy(fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail_errno("cannot duplicate a descriptor");
  return copy;
}

}  // namespace

// Others may rename files at any time, so the walk only says which names need a look. What a name
// gets (identity, status and contents) comes from one descriptor, to which that name has led.
class TreeSender::Pass {
 public:
  Pass(TreeSender& sender, Stream& stream, Tree& tree, const Writers& writers, std::stop_token cut)
      : sender_(sender),
        out_(stream),
        tree_(tree),
        writers_(writers),
        cut_(std::move(cut)),
        plans_(tree.size()) {}

  Result<> run() {
    compare();
    note_old_versions();
    FERRY_TRY(digest_suspects());
    FERRY_TRY(park());
    for (std::size_t index = 0; index < tree_.size(); ++index) FERRY_TRY(send_entries(index));
    for (std::size_t index = tree_.size(); index-- > 0;) FERRY_TRY(finish_directory(index));
    for (const auto& [key, work] : work_) {
      if (!work.is_done) sender_.files_.erase(key);  // it has lost all its names
    }
    return out_.end();
  }

 private:
  struct Task {
    Entry* entry = nullptr;
    bool is_new_name = false;
  };

  // What a directory needs.
  struct Plan {
    const Directory* before = nullptr;
    bool has_other_names = true;
    std::vector<const Entry*> removed;
    std::vector<Task> tasks;
  };

  // A file that this pass must look at.
  struct Work {
    Status status;
    std::set<std::string> paths;  // once it is done, only those that have led to what was sent
    bool has_copy = false;
    bool has_new_name = false;
    std::optional<BlockDigests> blocks;  // as they are now, if the receiver has a copy
    decltype(step::Link::to) copy;       // where the receiver has it
    bool is_done = false;
    std::optional<step::Finish> finish;  // if it has changed
  };

  static bool is_same_name(const Entry& before, const Entry& now) {
    return before.name == now.name && before.status.type() == now.status.type() &&
           (S_ISDIR(now.status.mode) ||
            (before.status.id == now.status.id && before.target == now.target));
  }

  std::string shown(const std::string& path) const { return joined(sender_.options_.root, path); }

  void compare() {
    std::vector<std::vector<bool>> is_new(tree_.size());
    for (std::size_t index = 0; index < tree_.size(); ++index) {
      const auto before = sender_.directories_.find(tree_[index].path);
      if (before != sender_.directories_.end()) plans_[index].before = before->second;
      is_new[index] = compare_names(tree_[index], plans_[index]);
      for (std::size_t at = 0; at < is_new[index].size(); ++at)
        find_work(tree_[index].entries[at], is_new[index][at]);
    }
    for (std::size_t index = 0; index < tree_.size(); ++index) {
      for (std::size_t at = 0; at < is_new[index].size(); ++at) {
        Entry& entry = tree_[index].entries[at];
        const auto work = work_.empty() ? work_.end() : work_.find(key_of(entry));
        if (work != work_.end()) work->second.paths.insert(joined(tree_[index].path, entry.name));
        if (is_new[index][at] || work != work_.end())
          plans_[index].tasks.push_back({&entry, is_new[index][at]});
      }
    }
  }

  // Of the names that this pass removes, or may change.
  void note_old_versions() {
    sender_.came_ = sender_.gone_ = {};
    const auto note = [&](const Directory& directory, const Entry& entry) {
      sender_.add_sent_versions(directory, entry, sender_.gone_);
    };
    std::vector<bool> stays(sender_.tree_.size());
    for (const Plan& plan : plans_) {
      if (plan.before == nullptr) continue;
      stays[plan.before - sender_.tree_.data()] = true;
      for (const Entry* old : plan.removed) note(*plan.before, *old);
      for (const auto& [entry, is_new_name] : plan.tasks) {
        if (!is_new_name) note(*plan.before, *entry);
      }
    }
    for (std::size_t index = 0; index < stays.size(); ++index) {
      if (stays[index]) continue;
      for (const Entry& entry : sender_.tree_[index].entries) note(sender_.tree_[index], entry);
    }
  }

  // Gives the entries that are new.
  static std::vector<bool> compare_names(const Directory& directory, Plan& plan) {
    const std::vector<Entry>& entries = directory.entries;
    plan.has_other_names =
        plan.before == nullptr || !std::ranges::equal(plan.before->entries, entries, is_same_name);
    std::vector<bool> is_new(entries.size(), plan.has_other_names);
    if (plan.before == nullptr || !plan.has_other_names) return is_new;
    std::unordered_map<std::string_view, std::size_t> places(entries.size());
    for (std::size_t at = 0; at < entries.size(); ++at) places[entries[at].name] = at;
    for (const Entry& old : plan.before->entries) {
      const auto place = places.find(old.name);
      if (place != places.end() && is_same_name(old, entries[place->second])) {
        is_new[place->second] = false;
      } else {
        plan.removed.push_back(&old);
      }
    }
    return is_new;
  }

  void find_work(const Entry& entry, bool is_new_name) {
    if (S_ISDIR(entry.status.mode)) return;
    const Key key = key_of(entry);
    const auto sent = sender_.files_.find(key);
    const bool has_copy = sent != sender_.files_.end();
    if (has_copy) sent->second.pass = sender_.passes_;
    if (sender_.only_ != nullptr && !sender_.only_->contains(entry.status.id)) return;
    if (has_copy && writers_.is_mapped(entry.status)) sent->second.shows_changes = false;
    const bool is_suspect = has_copy && !(sent->second.shows_changes &&
                                          is_same_status(sent->second.status, entry.status));
    if (!is_new_name && !is_suspect) return;
    Work& work = work_.try_emplace(key, Work{entry.status}).first->second;
    work.has_copy = has_copy;
    work.has_new_name |= is_new_name;
  }

  static bool needs_digests(const Work& work, const SentFile& sent) {
    return work.has_copy && S_ISREG(work.status.mode) && !work.blocks &&
           !(sent.shows_changes && is_same_version(sent.status, work.status));
  }

  // Ahead of their turn, so that the threads share many small files. A file's times must then tell
  // it from a later one with its inode number.
  Result<> digest_suspects() {
    std::vector<Work*> suspects;
    for (auto& [key, work] : work_) {
      if (work.has_copy && needs_digests(work, sender_.files_.at(key)) &&
          writers_.is_from_earlier_tick(work.status))
        suspects.push_back(&work);
    }
    return digest(suspects, [&](const Work& work) -> Result<Fd> {
      const std::string& path = *work.paths.begin();
      const Fd place = FERRY_TRY(find(path));
      return is_same_version(work.status, status_of(place)) ? open_to_read(place, path) : Fd();
    });
  }

  // In pieces, so that the threads share one large file too. A file that `open` does not give is
  // left without digests.
  Result<> digest(const std::vector<Work*>& files,
                  const std::function<Result<Fd>(const Work&)>& open) const {
    constexpr off_t piece_bytes = 128 * block_bytes;
    struct Piece {
      Work* work = nullptr;
      Extent range;
      std::optional<BlockDigests> blocks;
    };
    std::vector<Piece> pieces;
    for (Work* const work : files) {
      work->blocks.emplace();
      const auto size = static_cast<off_t>(work->status.size);
      const off_t step = std::max(piece_bytes, size / piece_bytes / 64 * piece_bytes);
      for (off_t at = 0; at < size; at += std::min(step, size - at))
        pieces.push_back({work, {at, at + std::min(step, size - at)}});
    }
    const auto digest_piece = [&](std::size_t index) -> Result<> {
      auto& [work, range, blocks] = pieces[index];
      const std::string name = shown(*work->paths.begin());
      const WorkingAt working(name);
      const Fd file = FERRY_TRY(open(*work));
      if (file) blocks = FERRY_TRY(digest_blocks(file.get(), range, name));
      return {};
    };
    FERRY_TRY(for_each_in_parallel(pieces.size(), digest_piece));
    for (auto& [work, range, blocks] : pieces) {
      if (!blocks) work->blocks.reset();
      if (blocks && work->blocks) work->blocks->merge(*blocks);
    }
    return {};
  }

  // Holds whatever has the name now, so that no other file can get its inode number. It is empty if
  // the name has gone.
  Result<Fd> find(const std::string& path) const {
    Fd place = open_below(sender_.top_, path, O_PATH);
    if (!place && !has_vanished(errno))
      FERRY_TRY(refuse_unreadable(shown(path), sender_.options_.accepted));
    return place;
  }

  static Status status_of(const Fd& file) { return status_at(file.get(), "").value_or(Status()); }

  // Empty if the user may not read the file, and has accepted its loss.
  Result<Fd> open_to_read(const Fd& place, const std::string& path) const {
    Fd file(::open(path_to(place.get()).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!file) FERRY_TRY(refuse_unreadable(shown(path), sender_.options_.accepted));
    if (file) keep_access_time(file.get());
    return file;
  }

  // Empty if the name leads to nothing that could travel in the place of what the walk has met.
  Result<Fd> open_source(const Directory& directory, const Entry& walked) const {
    const std::string path = joined(directory.path, walked.name);
    Fd place = FERRY_TRY(find(path));
    if (!place) return place;
    const Status status = FERRY_TRY(read_status(place, path));
    if (directory.is_shared && status.owner != walked.status.owner) return Fd();
    if (S_ISREG(status.mode)) return open_to_read(place, path);
    return S_ISLNK(status.mode) || S_ISFIFO(status.mode) ? std::move(place) : Fd();
  }

  Result<Status> read_status(const Fd& file, const std::string& path) const {
    if (const std::optional<Status> status = status_at(file.get(), "")) return *status;
    return fail_errno("cannot read {}", shown(path));
  }

  Result<> park() {
    const auto is_renamed = [](const auto& each) {
      return each.second.has_copy && each.second.has_new_name;
    };
    if (std::ranges::none_of(work_, is_renamed)) return {};
    std::uint64_t count = 0;
    for (const Directory& directory : sender_.tree_) {
      for (const Entry& entry : directory.entries) {
        const auto work = work_.find(key_of(entry));
        if (work == work_.end() || !is_renamed(*work) || work->second.copy.index() != 0) continue;
        work->second.copy = ++count;
        FERRY_TRY(out_.put(step::Park{joined(directory.path, entry.name), count}));
      }
    }
    return {};
  }

  Result<> send_entries(std::size_t index) {
    Directory& directory = tree_[index];
    Plan& plan = plans_[index];
    if (plan.before != nullptr && plan.has_other_names)
      FERRY_TRY(out_.put(step::Unlock{directory.path}));
    for (const Entry* old : plan.removed)
      FERRY_TRY(out_.put(step::Remove{joined(directory.path, old->name)}));
    for (const auto& [entry, is_new_name] : plan.tasks) {
      const std::string path = joined(directory.path, entry->name);
      if (S_ISDIR(entry->status.mode)) {
        FERRY_TRY(out_.put(step::Make{path, S_IFDIR}));
      } else if ((is_new_name && is_put_off(directory)) ||
                 !FERRY_TRY(send_name(index, *entry, is_new_name))) {
        entry->name.clear();
        continue;
      }
      sender_.add_sent_versions(directory, *entry, sender_.came_);
    }
    std::erase_if(directory.entries, [](const Entry& entry) { return entry.name.empty(); });
    return {};
  }

  // The destination makes its view of a shared directory from the first pass's names.
  bool is_put_off(const Directory& directory) const {
    return cut_.stop_requested() && sender_.passes_ == 1 && !directory.is_shared;
  }

  // False if the receiver does not get the name, since its file has gone.
  Result<bool> send_name(std::size_t index, Entry& entry, bool is_new_name) {
    const std::string path = joined(tree_[index].path, entry.name);
    const WorkingAt working(shown(path));
    const Key walked = key_of(entry);
    Work* work = &work_.at(walked);
    Fd file;
    if (!work->is_done || !work->paths.contains(path)) {
      file = FERRY_TRY(open_source(tree_[index], entry));
      if (file) FERRY_TRY(read_entry(file, path, entry));
      if (!file || work->is_done || key_of(entry) != walked) {
        if (!is_new_name) FERRY_TRY(remove_outdated(index, path));
        if (!file) return false;
        work = &set_apart(path, entry);
      }
    }
    if (is_new_name && work->has_copy) FERRY_TRY(out_.put(step::Link{path, work->copy}));
    if (!work->is_done) FERRY_TRY(send_file(file, path, entry, *work));
    if (work->finish) {
      work->finish->path = path;
      FERRY_TRY(out_.put(*work->finish));
    }
    return true;
  }

  // A link keeps the time of access that it had before the walk read its target.
  Result<> read_entry(const Fd& file, const std::string& path, Entry& entry) const {
    Status now = FERRY_TRY(read_status(file, path));
    if (S_ISLNK(now.mode)) now.accessed = entry.status.accessed;
    entry.status = now;
    entry.target = S_ISLNK(now.mode) ? link_target_at(file.get(), "") : "";
    return {};
  }

  Result<> remove_outdated(std::size_t index, const std::string& path) {
    if (!std::exchange(plans_[index].has_other_names, true))
      FERRY_TRY(out_.put(step::Unlock{tree_[index].path}));
    return out_.put(step::Remove{path});
  }

  // A file that has taken a name since the walk gets a copy for that name alone. No file system has
  // the device number 0, so the next pass replaces that copy, and finds any hard links.
  Work& set_apart(const std::string& path, Entry& entry) {
    Work work{entry.status, {path}};
    entry.status.id = {0, ++sender_.copies_apart_};
    return work_[key_of(entry)] = std::move(work);
  }

  // The names are checked first, so that each gets what the file has held since it had that name.
  Result<> check_against_walk(const Fd& file, const std::string& path, Work& work) const {
    for (auto other = work.paths.begin(); other != work.paths.end();) {
      const bool is_link =
          *other == path || status_of(FERRY_TRY(find(*other))).id == work.status.id;
      other = is_link ? std::next(other) : work.paths.erase(other);
    }
    if (!S_ISREG(work.status.mode)) return {};
    const Status now = FERRY_TRY(read_status(file, path));
    if (is_same_version(work.status, now)) return {};
    work.blocks.reset();
    work.status = now;
    return {};
  }

  Result<> send_file(const Fd& file, const std::string& path, const Entry& entry, Work& work) {
    FERRY_TRY(check_against_walk(file, path, work));
    SentFile& sent = sender_.files_[key_of(entry)];
    if (needs_digests(work, sent))
      FERRY_TRY(digest({&work}, [&](const Work&) { return duplicate(file); }));
    const bool is_same = work.has_copy && !work.has_new_name && work.blocks == sent.blocks &&
                         sent.status == work.status && sent.status.times.changed < sender_.walked_;
    work.is_done = true;
    sent.pass = sender_.passes_;
    sent.shows_changes =
        writers_.shows_changes(work.status) &&
        (sender_.has_true_times_ || !S_ISREG(work.status.mode) || has_disk_blocks(file));
    if (is_same) return {};
    sent.status = work.status;
    const Metadata metadata = FERRY_TRY(metadata_with_mode(file, work.status));
    sent.attributes_digest = state_of({}, metadata, 0).attributes_digest;
    if (S_ISREG(work.status.mode)) {
      FERRY_TRY(out_.put(step::Open{path, !work.has_copy, work.status.size, metadata.flags}));
      FERRY_TRY(send_contents(file.get(), shown(path), work, sent.blocks));
      sent.shows_changes &= !cut_.stop_requested();
    } else if (!work.has_copy) {
      FERRY_TRY(out_.put(step::Make{path, work.status.type(), entry.target}));
    }
    if (!std::exchange(work.has_copy, true)) work.copy = path;
    work.finish = {path,
                   work.status,
                   metadata,
                   contents_digest(entry, sent),
                   loss_of(work.status),
                   original_of(path, work.status)};
    return {};
  }

  static Result<Metadata> metadata_with_mode(const Fd& file, const Status& status) {
    Metadata metadata = FERRY_TRY(metadata_at(file.get()));
    metadata.mode = status.mode & ALLPERMS;
    return metadata;
  }

  Identity original_of(const std::string& path, const Status& status) const {
    const Identity own{status.id.inode, status.times.born, status.type()};
    const std::optional<Originals>& originals = sender_.options_.originals;
    return originals ? originals->of(path, own) : own;
  }

  step::Finish::Loss loss_of(const Status& status) const {
    const bool is_the_jobs =
        status.owner == geteuid() && status.times.changed >= sender_.options_.job_started;
    return is_the_jobs ? step::Finish::Loss::refuses : step::Finish::Loss::warns;
  }

  Result<> send_contents(int file, const std::string& name, const Work& work, BlockDigests& sent) {
    const auto size = static_cast<off_t>(work.status.size);
    if (!work.has_copy) FERRY_TRY(send_blocks(file, {0, size}, name, sent));
    if (work.blocks) {
      sent.erase(sent.lower_bound(size), sent.end());
      for (const off_t offset : differing_blocks(sent, *work.blocks)) {
        const Extent range{offset, offset + std::min(block_bytes, size - offset)};
        if (sent.erase(offset) > 0) FERRY_TRY(out_.put(step::Clear{range}));
        FERRY_TRY(send_blocks(file, range, name, sent));
      }
    }
    for (const Extent extent : reserved_extents(file)) FERRY_TRY(out_.put(step::Reserve{extent}));
    return check_reserved_space(file, name, sender_.options_.accepted);
  }

  static std::set<off_t> differing_blocks(const BlockDigests& before, const BlockDigests& now) {
    std::set<off_t> offsets;
    for (const auto& [offset, digest] : before) {
      if (!now.contains(offset) || now.at(offset) != digest) offsets.insert(offset);
    }
    for (const auto& [offset, digest] : now) {
      if (!before.contains(offset)) offsets.insert(offset);
    }
    return offsets;
  }

  // The digests are of the very bytes that are sent, whatever a writer does meanwhile.
  Result<> send_blocks(int file, Extent range, const std::string& name, BlockDigests& sent) {
    const auto send_block = [&](const Block& block) -> Result<> {
      sent[block.offset] = block.digest;
      for (const Extent data : block.data) {
        const ByteView bytes = block.bytes.subspan(data.start - block.offset, data.size());
        sender_.sent_bytes_ += bytes.size();
        FERRY_TRY(out_.put(step::Write{data.start, {bytes.begin(), bytes.end()}}));
      }
      return {};
    };
    return read_blocks(file, range, name, send_block, cut_);
  }

  Result<> finish_directory(std::size_t index) {
    const Directory& directory = tree_[index];
    const Plan& plan = plans_[index];
    if (plan.has_other_names) {
      step::Order order{directory.path};
      for (const Entry& entry : directory.entries) order.names.push_back(entry.name);
      FERRY_TRY(out_.put(std::move(order)));
    } else if (sender_.only_ != nullptr || (plan.before->status == directory.status &&
                                            directory.status.times.changed < sender_.walked_)) {
      return {};
    }
    const Status& status = directory.status;
    step::Finish finish{directory.path, status,
                        Metadata{status.mode & ALLPERMS, status.owner, status.group}};
    if (const Fd opened = FERRY_TRY(find(directory.path)); S_ISDIR(status_of(opened).mode))
      finish.metadata = FERRY_TRY(metadata_with_mode(opened, status));
    // The site has made these, often with an owner or a group that the user cannot give.
    const bool is_given = directory.is_shared || index == 0;
    finish.loss = is_given ? step::Finish::Loss::is_expected : loss_of(status);
    finish.original = original_of(directory.path, status);
    return out_.put(std::move(finish));
  }

  TreeSender& sender_;
  StepWriter out_;
  Tree& tree_;
  const Writers& writers_;
  const std::stop_token cut_;
  std::vector<Plan> plans_;  // one for each directory
  std::unordered_map<Key, Work, KeyHash> work_;
};

TreeSender::TreeSender(int top, Options options)
    : top_(top), options_(std::move(options)), has_true_times_(has_true_times(top)) {}

Result<> TreeSender::send(Stream& stream, Tree tree, const Writers& writers, std::stop_token cut) {
  ++passes_;
  FERRY_TRY(Pass(*this, stream, tree, writers, std::move(cut)).run());
  tree_ = std::move(tree);
  index_directories();
  walked_ = writers.looked();
  std::erase_if(files_, [&](const auto& each) { return each.second.pass != passes_; });
  return {};
}

void TreeSender::index_directories() {
  directories_.clear();
  for (const Directory& directory : tree_) directories_[directory.path] = &directory;
}

TreeSender TreeSender::duplicate_state() const {
  TreeSender copy = *this;
  copy.index_directories();
  return copy;
}

Result<std::optional<TreeSender::LaterPass>> TreeSender::plan_again(
    const WaveFiles& files, const std::function<Result<Tree>()>& walk) const {
  const auto has_copy = [this](FileId id) {
    return files_.contains(key_of({.status = {id, S_IFREG}}));
  };
  if (std::ranges::none_of(files.written, has_copy) && std::ranges::none_of(files.read, has_copy))
    return std::nullopt;
  LaterPass pass{tree_};
  bool has_lost_name = false;
  for (Directory& directory : pass.tree) {
    for (Entry& entry : directory.entries) {
      if (!files.is_open(entry.status.id)) continue;
      const std::string path = joined(directory.path, entry.name);
      const WorkingAt working(joined(options_.root, path));
      const Status now = status_at(top_, path).value_or(Status());
      has_lost_name |= now.id != entry.status.id;
      if (now.id == entry.status.id) entry.status = now;
    }
  }
  if (has_lost_name) FERRY_TRY(follow_names(pass.tree, FERRY_TRY(walk()), files));
  for (const Directory& directory : pass.tree) {
    for (const Entry& entry : directory.entries) {
      const Status& now = entry.status;
      if (!files.is_open(now.id)) continue;
      const Status& sent = files_.at(key_of(entry)).status;
      const bool is_needed = has_lost_name || files.written.contains(now.id) ||
                             now.size != sent.size || now.times.modified != sent.times.modified;
      if (is_needed && pass.files.insert(now.id).second)
        pass.growth_bytes +=
            now.allocated_bytes - std::min(now.allocated_bytes, sent.allocated_bytes);
    }
  }
  return has_lost_name || !pass.files.empty() ? std::optional(std::move(pass)) : std::nullopt;
}

Result<> TreeSender::send_again(Stream& stream, LaterPass pass) {
  only_ = &pass.files;
  Result<> sent = send(stream, std::move(pass.tree), Writers());
  only_ = nullptr;
  return sent;
}

TreeSender::Key TreeSender::key_of(const Entry& entry) {
  return {entry.status.id, digest_of(as_bytes(entry.target), entry.status.type())};
}

std::uint64_t TreeSender::contents_digest(const Entry& entry, const SentFile& sent) {
  return entry.target.empty() ? digest_of_contents(sent.blocks) : digest_of(as_bytes(entry.target));
}

void TreeSender::add_sent_versions(const Directory& directory, const Entry& entry,
                                   std::vector<Version>& versions) const {
  const SentFile plain{entry.status};
  const SentFile& sent = S_ISDIR(entry.status.mode) ? plain : files_.at(key_of(entry));
  const std::string path = joined(directory.path, entry.name);
  const FileState state{.mode = sent.status.mode,
                        .owner = sent.status.owner,
                        .group = sent.status.group,
                        .modified = sent.status.times.modified,
                        .contents_digest = contents_digest(entry, sent),
                        .attributes_digest = sent.attributes_digest};
  versions.push_back(version_of(path, state));
  if (!options_.originals) return;
  add_unusual_rights(path, state, versions);
  if (S_ISREG(state.mode) && sent.status.links > 1)
    versions.push_back(version_as_link(path, state));
}

std::vector<Version> TreeSender::sent_versions() const {
  std::vector<Version> versions;
  for (const Directory& directory : tree_) {
    for (const Entry& entry : directory.entries) add_sent_versions(directory, entry, versions);
  }
  return versions;
}

bool TreeSender::has_sent(const std::string& path) const {
  const auto directory = directories_.find(directory_of(path));
  return directories_.contains(path) ||
         (directory != directories_.end() &&
          std::ranges::count(directory->second->entries, last_name_of(path), &Entry::name) > 0);
}

bool has_true_times(int descriptor) {
  struct statfs disk{};
  return !is_in_memory(descriptor) && fstatfs(descriptor, &disk) == 0 &&
         disk.f_type != OVERLAYFS_SUPER_MAGIC;
}

bool is_in_memory(int descriptor) {
  struct statfs disk{};
  return fstatfs(descriptor, &disk) == 0 &&
         (disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC);
}

}  // namespace ferry::image::local
