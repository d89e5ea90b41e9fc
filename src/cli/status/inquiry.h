// Asks a job for its status. It returns quickly even if some of the job's nodes are dead or cut
// off. If the root has just fallen silent, it waits for that root or the next.
#pragma once

#include "cli/reach.h"
#include "protocol/status_messages.h"

namespace ferry::cli {

Result<protocol::tree::Overview> inquire(const Contact& contact);

// As inquire(). It also enters the machines that have replaced others in the contact and its file,
// which are out of date on a host that has no agent of the job and shares no $FERRY_HOME with one.
Result<protocol::tree::Overview> inquire_and_update(Contact& contact,
                                                    protocol::StatusRequest request = {});

// As inquire_and_update(), but it gives slow nodes more time. The root then has all their events.
Result<protocol::tree::Overview> inquire_of_everyone(Contact& contact);

// One request and its reply, with the overview's root or else with another node that is in touch.
Result<Bytes> ask_in_touch(const Contact& contact, const protocol::tree::Overview& overview,
                           net::Topic topic, ByteView request);

}  // namespace ferry::cli
