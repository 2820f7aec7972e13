#pragma once

#include <functional>
#include <stop_token>

#include "arming/analysis/block_screen.hpp"
#include "arming/optimization/draft_table.hpp"
#include "arming/optimization/overload_search.hpp"
#include "arming/optimization/relief_bound.hpp"

namespace ras {

struct VerificationResults {
  std::vector<Amendment> amendments;
  /// Insecure even with its amendment.
  std::vector<ContingencySet> insecure_cases;
  /// Those of insecure_cases that got no linear program, because the calculation was overdue.
  std::vector<ContingencySet> postponed_cases;
  /// Pairs with no verdict yet, which are insecure without a linear program.
  std::vector<ContingencySet> failed_pairs;
  /// The same for pairs whose worst branch lacks the relief for any program to secure it.
  std::vector<ContingencySet> unrelievable_pairs;
  /// The same for pairs that can also stay as they were in the previous table.
  std::vector<ContingencySet> reviewed_pairs;
  std::size_t optimization_count = 0;
};

struct Remedies {
  bool can_amend = false;
  /// Whether an amendment may be an explicit entry, from the linear program.
  bool can_optimize = false;
  /// Once its stop is requested, can_optimize no longer applies.
  std::stop_token overdue_token;
  /// See ShedLimits.
  double max_miscounted_mw = 0;
  /// Bounds what an amendment adds, against the overload that the entry leaves without it.
  ReliefBound relief_bound;
  /// No amendment takes a set's entry above this. It may be empty if no amendment is possible.
  std::function<double(const ContingencySet&)> compute_max_shed_mw;
};

/// Runs the power flow of one set's entry, and amends the entry if it falls short. Holds scratch
/// space, so each thread needs its own.
class CaseVerifier {
 public:
  /// norms may be null. They make the check of a set faster.
  CaseVerifier(const DraftTable& table, Remedies remedies, const BlockNorms* norms = nullptr);

  /// Returns whether the set is secure.
  bool verify_case(const ContingencySet& contingencies, VerificationResults& results);
  /// verify_case, unless that takes a linear program. It then returns false, and changes nothing.
  bool verify_without_program(const ContingencySet& pair, VerificationResults& results);
  /// After verify_without_program has returned false: whether all the free feeders that relieve the
  /// pair's worst branch are too few for it.
  bool lacks_relief() const;
  /// verify_case for such a pair. Without keeps_partial_relief, it gets no shed unless that secures
  /// it.
  void verify_failed_pair(const ContingencySet& pair, bool keeps_partial_relief,
                          VerificationResults& results);
  /// Gives a pair its kept amendment and returns true, if that secures it with an entry of at most
  /// max_load_mw. The relief lists may extend an explicit entry.
  bool try_kept_amendment(const KeptAmendment& kept, VerificationResults& results,
                          double max_load_mw = HUGE_VAL);
  /// Leaves a pair insecure, with the partial relief of kept, which may be null.
  void keep_insecure_pair(const ContingencySet& pair, const KeptAmendment* kept,
                          VerificationResults& results);
  /// Gives a triple its kept amendment, which may be null, and completes its balance. Its flows are
  /// verified only if that takes further feeders.
  void restore_triple(const ContingencySet& triple, const KeptAmendment* kept,
                      VerificationResults& results);

  /// Whether the set's flows are secure with no amendment of its own.
  bool has_secure_flows(const ContingencySet& contingencies);

 private:
  struct LoadedBranch {
    Outage::Sensitivity sensitivity;
    /// By how much its flow may rise.
    double spare_mw = 0;
  };

  /// Gives entry_ the members of the set's entry in the table.
  void start_entry(const ContingencySet& contingencies);
  /// Of the present case. Most cases need no amendment, so it is computed on first use.
  double get_max_shed_mw();
  /// Computes the effect of entry_ unless it has one.
  const Shed& get_shed();
  std::optional<Loading> find_overload(const Outage& outage);
  /// Adds the feeders of kept to the members of entry_. Returns nullopt, with some of them added,
  /// if that adds none or exceeds get_max_shed_mw.
  std::optional<Amendment> add_kept_members(const KeptAmendment& kept);
  bool is_unsecurable(const Outage& outage) const;
  /// With the members of entry_, with and without gains.
  bool is_entry_secure(const ContingencySet& contingencies);
  /// entry_ has the members of amendment, and is insecure. Returns whether it is then secure.
  bool extend_explicit_entry(Amendment& amendment, double max_load_mw);
  bool secure_branches(const Outage& real_outage, const ContingencySet& contingencies,
                       VerificationResults& results);
  /// Adds the next feeders of the balance list until entry_ has min_load_mw. Returns false if it
  /// falls short, or has an overload with them. is_known_secure is for its flows without them.
  bool complete_balance(const Outage& outage, double min_load_mw, bool is_known_secure,
                        VerificationResults& results);
  /// The next feeders of the balance list that take entry_ to min_load_mw, without those that would
  /// use more than a branch has to spare.
  Amendment select_balance_feeders(double min_load_mw, std::vector<LoadedBranch> branches);
  /// Other feeders than those of selected, which cause overload, that leave entry_ secure.
  std::optional<Amendment> find_harmless_feeders(const Outage& outage, double min_load_mw,
                                                 Amendment selected, Loading overload);
  /// The overload of entry_ if it also had the ranks, which are not members.
  std::optional<Loading> find_overload_with_feeders(const Outage& outage,
                                                    std::span<const Rank> ranks);
  /// Amends entry_ if it leaves an overload, and returns whether none is left.
  bool amend_entry(const Outage& outage, const ContingencySet& contingencies,
                   bool keeps_partial_relief, VerificationResults& results);
  /// Returns whether the lists secure the case.
  bool deepen_relief_lists(const Outage& outage, Loading overload, double max_shed_mw,
                           Amendment& amendment);
  /// Whether the program that has aimed for the targets could succeed if it aimed for the limits.
  bool is_shortfall_within_gaps(const ShedPlan& plan) const;
  /// The load up to which relief may take entry_, which has load_mw. It must follow find_overload.
  double compute_max_relieved_mw(double load_mw);

  const DraftTable& table_;
  Remedies remedies_;
  /// Of the present case.
  std::optional<double> max_shed_mw_;
  ContingencySet contingencies_;
  CaseEntry entry_;
  /// Whether the effect of entry_ is that of its members. Most cases need only the screen.
  bool has_effect_ = false;
  /// Set within verify_without_program.
  bool defers_programs_ = false;
  /// The overload for which it would have taken a program.
  std::optional<Loading> deferred_overload_;
  OverloadSearch search_;
  std::optional<BlockScreen> screen_;
};

}  // namespace ras
