#include "image/local/walk.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "image/local/change_records.h"
#include "image/local/credentials.h"
#include "image/local/parallel.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

bool can_travel(const Status& status) {
  return S_ISREG(status.mode) || S_ISDIR(status.mode) || S_ISLNK(status.mode) ||
         S_ISFIFO(status.mode);
}

bool may(int directory, const std::string& name, int rights) {
  return faccessat(directory, name.c_str(), rights, AT_EACCESS) == 0;
}

class Walker {
 public:
  Walker(int top, const WalkRules& rules, TableRoom* room) : top_(top), rules_(rules), room_(room) {
    for (const std::string& path : rules.excluded) with_excluded_.insert(directory_of(path));
  }

  Result<Tree> run() const {
    const std::optional<Status> status = status_at(top_, "");
    if (!status) return fail_errno("cannot read {}", rules_.root);
    Tree tree{{".", *status, is_shared(".", *status, rules_.only.empty())}};
    for (std::size_t first = 0; first < tree.size();) {
      const std::size_t end = tree.size();
      FERRY_TRY(for_each_in_parallel(end - first, [&](auto at) { return fill(tree[first + at]); }));
      for (; first < end; ++first) add_subdirectories(first, tree);
    }
    if (rules_.searches_others) drop_strangers(tree);
    return tree;
  }

 private:
  bool is_shared(const std::string& path, const Status& status, bool is_in_shared) const {
    if (rules_.is_store) return rules_.entered.contains(path);
    if (!is_in_shared) return false;
    if ((status.mode & S_ISVTX) != 0 && (status.mode & S_IWOTH) != 0) return true;
    return status.owner != user_ && !rules_.work_directories.contains(path);
  }

  void add_subdirectories(std::size_t index, Tree& tree) const {
    Tree found;
    for (const Entry& entry : tree[index].entries) {
      if (!S_ISDIR(entry.status.mode)) continue;
      const std::string path = joined(tree[index].path, entry.name);
      found.push_back({path, entry.status, is_shared(path, entry.status, tree[index].is_shared)});
    }
    std::ranges::move(found, std::back_inserter(tree));
  }

  Result<> fill(Directory& directory) const {
    const std::string shown = joined(rules_.root, directory.path);
    const WorkingAt working(shown);
    if (!rules_.only.empty() && directory.path == ".") return add(top_, rules_.only, directory);
    const Fd opened = open_below(top_, directory.path, O_RDONLY | O_DIRECTORY);
    Result<> fits;
    const auto has_room = [&](std::size_t count) {
      if (room_ != nullptr) fits = room_->check_listing(count, rules_.root);
      return fits.has_value();
    };
    const auto names = opened ? list_names(opened.get(), has_room) : std::nullopt;
    if (!fits) return fits;
    if (!names && has_vanished(errno)) return {};
    if (!names && errno == EACCES && directory.is_shared) return add_entered(directory);
    if (!names) return refuse_unreadable(shown, rules_.accepted);
    const bool has_excluded = with_excluded_.contains(directory.path);
    directory.entries.reserve(names->size());
    for (const Name& name : *names) {
      if (is_own_name(name.text) ||
          (has_excluded && rules_.excluded.contains(joined(directory.path, name.text))))
        continue;
      FERRY_TRY(add(opened.get(), name.text, directory));
    }
    return {};
  }

  Result<> add_entered(Directory& directory) const {
    const Fd opened = open_below(top_, directory.path, O_PATH | O_DIRECTORY);
    std::set<std::string> paths = rules_.entered;
    paths.insert(rules_.known.begin(), rules_.known.end());
    for (const std::string& path : paths) {
      if (path != "." && directory_of(path) == directory.path)
        FERRY_TRY(add(opened.get(), last_name_of(path), directory));
    }
    return {};
  }

  Result<> add(int opened, const std::string& name, Directory& directory) const {
    const std::optional<Status> status = status_at(opened, name);
    if (!status && (has_vanished(errno) || (directory.is_shared && errno == EACCES))) return {};
    if (!status)
      return refuse_unreadable(joined(rules_.root, joined(directory.path, name)), rules_.accepted);
    if (rules_.placeholders.contains({status->id.inode, status->times.born}) ||
        (rules_.is_store && directory.is_shared &&
         status->times.modified == late_placeholder_time)) {
      directory.placeholders.push_back({name, *status});
      return {};
    }
    if (!can_travel(*status)) return {};
    if (!is_taken(opened, name, *status, directory)) {
      if (rules_.searches_others && user_ != 0 && S_ISREG(status->mode) &&
          directory.others_files.size() < others_files_max && may(opened, name, W_OK))
        directory.others_files.push_back({name, *status});
      return {};
    }
    Entry entry{name, *status};
    if (S_ISLNK(status->mode)) {
      entry.target = link_target_at(opened, name);
      if (entry.target.empty()) return {};
    }
    const std::size_t path_bytes = directory.path.size() + name.size() + entry.target.size();
    if (room_ != nullptr) FERRY_TRY(room_->add(*status, path_bytes, rules_.root));
    directory.entries.push_back(std::move(entry));
    return {};
  }

  bool is_taken(int opened, const std::string& name, const Status& status,
                const Directory& directory) const {
    if (rules_.is_store) return true;
    if (user_ == 0 && directory.is_shared && name == python_cache) return false;
    if (status.owner == user_) return !directory.is_shared || !is_ticket_name(name);
    const bool is_directory = S_ISDIR(status.mode);
    if (is_directory && rules_.entered.contains(joined(directory.path, name))) return true;
    if (directory.is_shared && is_staged_for_job(opened, name, status, directory)) return true;
    if (directory.is_shared && !(is_directory && rules_.searches_others)) return false;
    if (directory.is_shared) {
      return may(opened, name,
                 rules_.known.contains(joined(directory.path, name)) ? X_OK : R_OK | X_OK);
    }
    // What the job can use but nobody can copy is taken too, and so refuses the move.
    return S_ISLNK(status.mode) || may(opened, name, X_OK) ||
           (!is_directory && (may(opened, name, R_OK) || may(opened, name, W_OK)));
  }

  // The destination's own would be a mount point, which the job could not replace or remove.
  bool is_staged_for_job(int opened, const std::string& name, const Status& status,
                         const Directory& directory) const {
    if (!S_ISREG(status.mode) || (directory.status.mode & S_ISVTX) != 0) return false;
    const std::string path = joined(directory.path, name);
    // The times of a colleague's file may show its owner's use.
    const bool times_show_use =
        status.owner == 0 && (status.times.changed >= rules_.job_began ||
                              (rules_.searches_others && status.accessed >= rules_.job_began));
    const bool is_used =
        times_show_use || rules_.entered.contains(path) || rules_.known.contains(path);
    return is_used && may(opened, ".", W_OK) && may(opened, name, R_OK);
  }

  // Other users' directories, unless the user has something in them or may make something there.
  // Root may do that everywhere, so it counts for nothing.
  void drop_strangers(Tree& tree) const {
    std::set<std::string> dropped;
    for (auto directory = tree.rbegin(); directory != tree.rend(); ++directory) {
      if (!directory->is_shared) continue;
      std::erase_if(directory->entries, [&](const Entry& entry) {
        return dropped.contains(joined(directory->path, entry.name));
      });
      if (directory->entries.empty() && directory->status.owner != user_ &&
          directory->path != "." && !rules_.entered.contains(directory->path) &&
          (user_ == 0 || !may(top_, directory->path, W_OK)))
        dropped.insert(directory->path);
    }
    for (const Directory& directory : tree) {
      if (!dropped.contains(directory.path)) continue;
      for (const Entry& file : directory.others_files)
        tree.front().others_files.push_back({joined(directory.path, file.name), file.status});
    }
    std::erase_if(tree, [&](const Directory& each) { return dropped.contains(each.path); });
  }

  int top_;
  const WalkRules& rules_;
  TableRoom* room_;
  uid_t user_ = geteuid();
  std::set<std::string> with_excluded_;
};

}  // namespace

WalkRules rules_for(const StoredRoot& root) {
  const Record& record = root.record;
  std::set<std::string> credentials;
  for (const std::string& path : read_first_credentials(root))
    credentials.insert(relative_to(path, record.root));
  return {.root = root.top(),
          .excluded = std::move(credentials),
          .placeholders = {record.placeholders.begin(), record.placeholders.end()},
          .entered = {record.shared_directories.begin(), record.shared_directories.end()},
          .is_store = true};
}

Result<Tree> walk(int top, const WalkRules& rules, TableRoom* room) {
  return Walker(top, rules, room).run();
}

bool is_own_name(std::string_view name) {
  return is_store_name(name) || has_prefix_and_id(name, scratch_prefix) ||
         has_prefix_and_id(name.substr(0, name.find('.')), "ferry-key-");
}

Result<> refuse_unreadable(const std::string& path, const AcceptedLosses& accepted) {
  if (errno != EACCES) {
    return fail_errno("its node cannot read {0}, which --same-everywhere {0} would leave out",
                      path);
  }
  return accepted.check(Loss::local_files,
                        "{0} is on its node's own disk, and cannot travel because the user may not "
                        "read it; change its mode, or leave it out with --same-everywhere {0}",
                        path);
}

}  // namespace ferry::image::local
