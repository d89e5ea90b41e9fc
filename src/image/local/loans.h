// A host only lends its input that is the same everywhere to a group which has moved there.
//
// What a rank removes of it goes into the store, and gets its name back when the group no longer
// sees it. If the group has removed a declared path whole, that path is cleared: later hosts do not
// show it, and the first node loses those of its files that are equal to the ones removed.
#pragma once

#include "image/local/view.h"

namespace ferry::image::local {

struct Loan {
  std::string seen;  // the path in the ranks' view
  std::string note;  // see loan_names.h
};

// For those of the root's binds that show one of the `inputs`.
Result<std::vector<Loan>> prepare_loans(const StoredRoot& root, const std::vector<Bind>& view,
                                        const std::set<std::string>& inputs, const Mounts& mounts);

// At a departure, with a root of the store that it leaves, if any.
std::vector<FirstInput> first_inputs(const StoredRoot* root, const std::vector<std::string>& paths);

// For those of `root.first_inputs` that have none of the `loans`: a whole root, or a mount of its
// own.
Result<std::vector<Loan>> prepare_outside_loans(const StoredRoot& root,
                                                const std::vector<Bind>& view,
                                                const std::vector<Loan>& loans,
                                                const Mounts& mounts);

// Once that process has the binds.
Result<> note_loans(int pid, const std::vector<Loan>& loans);

std::vector<std::string> cleared_paths(const StoredRoot& root);  // here or earlier; sorted
FileStates cleared_states(const StoredRoot& root);  // of what was in those that were cleared here

// What the ranks have removed in that real directory. Each name is given only once. Without a
// directory, the annexes go too.
Result<> give_back(const StoredRoot& root, const std::string& directory = "/");

}  // namespace ferry::image::local
