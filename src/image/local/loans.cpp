#include "image/local/loans.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>

#include "image/local/changes.h"
#include "image/local/loan_names.h"
#include "image/local/loan_rename.h"
#include "image/local/paths.h"
#include "image/local/root_links.h"
#include "image/local/store.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

// The places in the store, by their real paths. So a directory comes before its entries.
Result<std::map<std::string, std::string>> read_links(const StoredRoot& root, const char* ending) {
  std::map<std::string, std::string> places;
  const std::string directory = root.file(loans_directory);
  if (!status_at(AT_FDCWD, directory) && (has_vanished(errno) || errno == EACCES)) return places;
  for (std::filesystem::path link : FERRY_TRY(list_directory(directory))) {
    if (link.extension() != ending) continue;
    const std::string real = FERRY_TRY(read_link(link));
    places[real] = link.replace_extension();
  }
  return places;
}

// By a link if it can, so that the store still tells what the group has removed. A newer file keeps
// the name, and a directory that somebody else has removed stays removed.
Result<> give_name_back(const std::string& place, const std::string& real) {
  const std::string receipt = place + ".back";
  if (status_at(AT_FDCWD, receipt)) return {};
  if (link(place.c_str(), real.c_str()) != 0 &&
      rename_lent(place.c_str(), real.c_str(), RENAME_NOREPLACE) != 0 && errno != EEXIST &&
      !has_vanished(errno))
    return fail_errno("cannot give {} its name {} back", place, real);
  mknod(receipt.c_str(), S_IFREG, 0);
  return {};
}

Result<> begin_lending(const StoredRoot& root) {
  if (mkdir(root.file(loans_directory).c_str(), S_IRWXU) != 0 && errno != EEXIST)
    return fail_errno("cannot make {}", root.file(loans_directory));
  if (!root.is_on_first_node) FERRY_TRY(open_file(root.file(loans_epoch), O_WRONLY | O_CREAT));
  return {};
}

// Empty if this host lacks it.
std::string identity_of_input(const std::string& path) {
  const std::optional<Status> status = status_at(AT_FDCWD, real_path_of(path));
  return status ? fmt::format("{} {} {}", boot_id(), status->id.device, status->id.inode) : "";
}

}  // namespace

// No rename leads from another mount into the store.
Result<std::vector<Loan>> prepare_loans(const StoredRoot& root, const std::vector<Bind>& view,
                                        const std::set<std::string>& inputs, const Mounts& mounts) {
  std::vector<Loan> loans;
  for (const Bind& bind : view) {
    if (inputs.contains(bind.from) && is_within(bind.from, root.record.root) &&
        mount_at(bind.from, mounts) == mount_at(root.record.root, mounts)) {
      loans.push_back({bind.to, fmt::format("{}{}{}", root.directory, loan_note_divider,
                                            relative_to(bind.from, root.record.root))});
    }
  }
  if (!loans.empty()) FERRY_TRY(begin_lending(root));
  return loans;
}

std::vector<FirstInput> first_inputs(const StoredRoot* root,
                                     const std::vector<std::string>& paths) {
  std::vector<FirstInput> inputs = root != nullptr ? root->first_inputs : std::vector<FirstInput>();
  for (const std::string& path : paths) {
    if (std::ranges::count(inputs, path, &FirstInput::path) == 0)
      inputs.push_back({path, identity_of_input(path)});
  }
  return inputs;
}

Result<std::vector<Loan>> prepare_outside_loans(const StoredRoot& root,
                                                const std::vector<Bind>& view,
                                                const std::vector<Loan>& loans,
                                                const Mounts& mounts) {
  std::vector<Loan> more;
  for (const auto& [path, first_identity] : root.first_inputs) {
    if (root.is_on_first_node || !is_on_local_disk(path, mounts)) continue;
    const std::string real = real_path_of(path);
    const auto bind = std::ranges::find(view, real, &Bind::from);
    const auto covers_it = [&](const Bind& each) { return is_within(real, each.to); };
    if (bind == view.end() && std::ranges::any_of(view, covers_it)) continue;
    const std::string seen = bind != view.end() ? bind->to : real;
    if (!is_on_local_disk(real, mounts) || std::ranges::count(loans, seen, &Loan::seen) > 0)
      continue;
    if (const std::string own = identity_of_input(real); own.empty() || own == first_identity)
      continue;
    FERRY_TRY(begin_lending(root));
    const std::string links = root.file(outside_inputs_directory);
    mkdir(links.c_str(), S_IRWXU);
    if (symlink(real.c_str(), joined(links, std::to_string(more.size())).c_str()) != 0)
      return fail_errno("cannot make a link in {}", links);
    more.push_back({seen, fmt::format("{}{}", root.directory, loan_note_divider)});
  }
  return more;
}

Result<> note_loans(int pid, const std::vector<Loan>& loans) {
  const std::string prefix = seen_by(pid, loan_note_prefix);
  for (const auto& [seen, note] : loans) {
    struct statx shown{};
    if (statx(AT_FDCWD, seen_by(pid, seen).c_str(), AT_SYMLINK_NOFOLLOW, STATX_MNT_ID, &shown) !=
        0) {
      if (has_vanished(errno) || errno == EACCES) continue;
      return fail_errno("cannot look at {} at the destination", seen);
    }
    if (symlink(note.c_str(), (prefix + std::to_string(shown.stx_mnt_id)).c_str()) != 0 &&
        errno != EEXIST)
      return fail_errno("cannot tell the rank that {} is the destination's own", seen);
  }
  if (!loans.empty()) FERRY_TRY(open_file(prefix, O_WRONLY | O_CREAT));
  return {};
}

std::vector<std::string> cleared_paths(const StoredRoot& root) {
  std::vector<std::string> paths = root.cleared_earlier;
  if (const auto cleared = read_links(root, cleared_ending)) {
    for (const auto& [real, place] : *cleared) paths.push_back(real);
  }
  std::ranges::sort(paths);
  return paths;
}

// What cannot be read is not removed on the first node.
FileStates cleared_states(const StoredRoot& root) {
  FileStates states;
  const std::vector<std::string> cleared = cleared_paths(root);
  for (const char* ending : {cleared_ending, loan_ending}) {
    const auto places = read_links(root, ending);
    if (!places) continue;
    for (const auto& [real, place] : *places) {
      if (!is_within_any(real, cleared)) continue;
      if (const auto state =
              read_state(status_at(AT_FDCWD, place) ? place : real).value_or(std::nullopt))
        states[relative_to(real, root.record.root)] = *state;
    }
  }
  return states;
}

Result<> give_back(const StoredRoot& root, const std::string& directory) {
  for (const auto& [real, place] : FERRY_TRY(read_links(root, loan_ending))) {
    if (is_within(real, directory)) FERRY_TRY(give_name_back(place, real));
  }
  if (directory != "/") return {};
  for (const auto& [annex, place] : FERRY_TRY(read_links(root, annex_ending))) {
    const std::optional<Status> status = status_at(AT_FDCWD, annex);
    if (status && status->owner == geteuid()) FERRY_TRY(remove_stored_root({annex}));
  }
  return {};
}

}  // namespace ferry::image::local
