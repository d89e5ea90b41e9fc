// An heir is a node on which later jobs begin in the place of a gone or replaced first node. They
// must find there what they would have found on that node.
#pragma once

#include "image/home/parcel.h"

namespace ferry::image::home {

// Finds the job's directories in the root, by the paths that the ranks use on this node.
void follow_ranks_paths(const local::Record& record, const std::vector<std::string>& directories,
                        Circumstances& circumstances);

// Finds what this node still has of other places: its own earlier one in the job, and those whose
// files have since gone home. It blocks.
void find_leftovers(const Recipient::Address& address, const std::string& root,
                    Circumstances& circumstances);

// For a store that has gone home after it had given its files names here. Those names are spent,
// unless somebody has gone on working among them. `prefix` is as for history_path(). It blocks.
void note_spent_names(const std::string& prefix, const SurveyedRoot& root);

}  // namespace ferry::image::home
