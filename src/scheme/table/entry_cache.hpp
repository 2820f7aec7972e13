#pragma once

// Each event of a storm needs the entry of every prefix before it, and each entry reads all the
// terms of a table. A controller asks for the same ones at every review, report and commit, so it
// keeps the results. A field node has no cache, and allocates nothing.

#include <mutex>
#include <unordered_map>

#include "scheme/table/entry.hpp"

namespace ras {

/// Results of the entry rule for one table, which must not change. It is thread-safe.
class EntryCache {
 public:
  /// Which feeders: those of select_feeders, list_withheld_feeders or get_entry.
  enum class Selection : std::uint8_t { entry, withheld, full_losses };

  /// What a result depends on, besides the table and the members.
  struct Inputs {
    EntryExtent extent;
    PrefixBalance balance;
    Selection selection = Selection::entry;

    bool operator==(const Inputs&) const = default;
  };

  /// Each calls compute unless it has the result.
  EntryExtent get_extent(std::span<const ContingencyId> members, const Inputs& inputs,
                         const auto& compute) {
    return get_result(extents_, members, inputs, compute);
  }
  std::vector<FeederId> get_feeders(std::span<const ContingencyId> members, const Inputs& inputs,
                                    const auto& compute) {
    return get_result(feeders_, members, inputs, compute);
  }

  std::size_t get_miss_count() const {
    const std::scoped_lock lock(mutex_);
    return miss_count_;
  }

 private:
  template <typename Result>
  struct Results {
    struct Item {
      std::vector<ContingencyId> members;
      Inputs inputs;
      Result result;
    };

    /// It is emptied at this size.
    std::size_t max_count = 0;
    /// By a hash of the members.
    std::unordered_multimap<std::size_t, Item> items;
  };

  template <typename Result>
  Result get_result(Results<Result>& results, std::span<const ContingencyId> members,
                    const Inputs& inputs, const auto& compute) {
    std::size_t hash = 0;
    for (const ContingencyId id : members) {
      hash = hash * 1'000'003 + id + 1;
    }
    std::unique_lock lock(mutex_);
    for (auto [item, end] = results.items.equal_range(hash); item != end; ++item) {
      if (item->second.inputs == inputs && std::ranges::equal(item->second.members, members)) {
        return item->second.result;
      }
    }
    lock.unlock();
    Result result = compute();
    lock.lock();
    ++miss_count_;
    if (results.items.size() >= results.max_count) {
      results.items.clear();
    }
    results.items.insert({hash, {{members.begin(), members.end()}, inputs, result}});
    return result;
  }

  mutable std::mutex mutex_;
  Results<EntryExtent> extents_{8192};
  Results<std::vector<FeederId>> feeders_{2048};
  std::size_t miss_count_ = 0;
};

}  // namespace ras
