// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ArbiterGame} from "./ArbiterGame.sol";
import {IMessenger} from "./CurrentOpStack.sol";

/// @dev The part of OptimismPortal2 that proves and finalizes withdrawals.
interface IWithdrawalPortal {
    struct Withdrawal {
        uint256 nonce;
        address sender;
        address target;
        uint256 value;
        uint256 gasLimit;
        bytes data;
    }

    struct OutputRootProof {
        bytes32 version;
        bytes32 stateRoot;
        bytes32 messagePasserStorageRoot;
        bytes32 latestBlockhash;
    }

    function proveWithdrawalTransaction(
        Withdrawal calldata withdrawal,
        uint256 gameIndex,
        OutputRootProof calldata output,
        bytes[] calldata nodes
    ) external;
    function finalizeWithdrawalTransactionExternalProof(Withdrawal calldata withdrawal, address submitter) external;
    function anchorStateRegistry() external view returns (address);
    function disputeGameBlacklist(ArbiterGame game) external view returns (bool);
    function disputeGameFinalityDelaySeconds() external view returns (uint256);
    function finalizedWithdrawals(bytes32 hash) external view returns (bool);
    function numProofSubmitters(bytes32 hash) external view returns (uint256);
    function paused() external view returns (bool);
    function proofMaturityDelaySeconds() external view returns (uint256);
    function proofSubmitters(bytes32 hash, uint256 index) external view returns (address);
    function provenWithdrawals(bytes32 hash, address submitter) external view returns (ArbiterGame, uint64);
    function respectedGameTypeUpdatedAt() external view returns (uint64);
}

/// @title Proves and finalizes many withdrawals in one transaction.
/// @dev It has no owner, no ETH and no rights. The portal stores each proof under its submitter, and a second proof
/// restarts the delay. All finalizers submit through this contract, which replaces only a void proof. So they share
/// their proofs, nobody can delay a withdrawal, and a repeated transaction changes nothing.
contract WithdrawalBatcher {
    struct Proof {
        IWithdrawalPortal.Withdrawal withdrawal;
        bytes[] nodes;
    }

    struct Failures {
        uint64 count;
        uint64 lastTime;
    }

    struct State {
        bool isFinalized;
        /// @dev Whether the first or the last proof is another submitter's.
        bool hasOtherProof;
        /// @dev The first timestamp at which the portal pays against this contract's proof, or 0 if it never will.
        uint256 paymentTime;
        Failures failures;
    }

    /// @dev The most gas of one proof or payment. The portal passes all of its gas to a withdrawal's target.
    uint256 private constant STEP_GAS = 3_500_000;
    /// @dev Covers the 1/64 that a call retains, the reads before a step, and the record of a failure.
    uint256 private constant RESERVED_GAS = 300_000;
    address private constant L2_MESSENGER = 0x4200000000000000000000000000000000000007;

    IWithdrawalPortal private immutable _portal;
    uint32 private immutable _gameType;
    /// @dev A target can pass every simulation, and use up its gas in every transaction. This record lets the caller
    /// retry it less and less often. Nobody can write another caller's.
    mapping(address caller => mapping(bytes32 hash => Failures)) private _failures;

    error CallerIsNotBatcher();
    error PaymentFailed();

    constructor(IWithdrawalPortal portal, uint32 gameType) {
        _portal = portal;
        _gameType = gameType;
    }

    /// @notice Submits each proof that the portal lacks, until the gas is too low for one.
    /// @return gasUsed has an element for each proof that was considered, which is 0 unless it was submitted.
    function prove(uint256 gameIndex, IWithdrawalPortal.OutputRootProof calldata output, Proof[] calldata proofs)
        external
        returns (uint256[] memory gasUsed)
    {
        gasUsed = new uint256[](proofs.length);
        uint256 index = 0;
        for (; index < proofs.length && gasleft() > STEP_GAS + RESERVED_GAS; ++index) {
            uint256 initialGas = gasleft();
            Proof calldata proof = proofs[index];
            bytes32 hash = _hashWithdrawal(proof.withdrawal);
            if (_portal.finalizedWithdrawals(hash) || _getPaymentTime(hash) != 0) continue;
            try _portal.proveWithdrawalTransaction{gas: STEP_GAS}(proof.withdrawal, gameIndex, output, proof.nodes) {
                gasUsed[index] = initialGas - gasleft();
            } catch {
                continue;
            }
        }
        _truncate(gasUsed, index);
    }

    /// @notice Finalizes each withdrawal whose delay has ended and whose payment succeeds, until the gas is too low.
    /// @param holder has the ETH from which the portal pays.
    /// @return gasUsed has an element for each withdrawal that was considered, which is 0 unless it was paid.
    function finalize(address holder, IWithdrawalPortal.Withdrawal[] calldata withdrawals)
        external
        returns (uint256[] memory gasUsed)
    {
        if (_portal.paused()) return gasUsed;
        gasUsed = new uint256[](withdrawals.length);
        uint256 index = 0;
        for (; index < withdrawals.length && gasleft() > STEP_GAS + RESERVED_GAS; ++index) {
            uint256 initialGas = gasleft();
            bytes32 hash = _hashWithdrawal(withdrawals[index]);
            if (_portal.finalizedWithdrawals(hash)) continue;
            uint256 paymentTime = _getPaymentTime(hash);
            if (paymentTime == 0 || paymentTime > block.timestamp) continue;
            try this.payOrRevert{gas: STEP_GAS}(holder, withdrawals[index]) {
                gasUsed[index] = initialGas - gasleft();
            } catch {
                _failures[msg.sender][hash] = Failures(_failures[msg.sender][hash].count + 1, uint64(block.timestamp));
            }
        }
        _truncate(gasUsed, index);
    }

    /// @dev The portal also finalizes a withdrawal whose payment fails, and returns no result. So this call reverts
    /// unless the messenger has delivered its message, or, for any other withdrawal, ETH has left holder.
    function payOrRevert(address holder, IWithdrawalPortal.Withdrawal calldata withdrawal) external {
        require(msg.sender == address(this), CallerIsNotBatcher());
        uint256 initialBalance = holder.balance;
        _portal.finalizeWithdrawalTransactionExternalProof(withdrawal, address(this));
        bool isPaid = withdrawal.sender == L2_MESSENGER
            ? IMessenger(withdrawal.target).successfulMessages(keccak256(withdrawal.data))
            : holder.balance < initialBalance;
        require(isPaid, PaymentFailed());
    }

    function readStates(address caller, bytes32[] calldata hashes) external view returns (State[] memory states) {
        states = new State[](hashes.length);
        for (uint256 index = 0; index < hashes.length; ++index) {
            bytes32 hash = hashes[index];
            if (_portal.finalizedWithdrawals(hash)) states[index].isFinalized = true;
            else states[index] = State(false, _hasOtherProof(hash), _getPaymentTime(hash), _failures[caller][hash]);
        }
    }

    function _getPaymentTime(bytes32 hash) private view returns (uint256) {
        (ArbiterGame game, uint256 proofTime) = _portal.provenWithdrawals(hash, address(this));
        if (proofTime == 0 || game.gameType() != _gameType) return 0;
        uint256 creationTime = game.createdAt();
        if (proofTime <= creationTime || creationTime <= _portal.respectedGameTypeUpdatedAt()) return 0;
        if (_portal.disputeGameBlacklist(game) || _isRefusedByRegistry(game)) return 0;
        uint256 proofMaturity = proofTime + _portal.proofMaturityDelaySeconds();
        uint256 gameFinality = creationTime + _portal.disputeGameFinalityDelaySeconds();
        return (proofMaturity > gameFinality ? proofMaturity : gameFinality) + 1;
    }

    /// @dev Portal 3.10.0 has no registry.
    function _isRefusedByRegistry(ArbiterGame game) private view returns (bool) {
        try _portal.anchorStateRegistry() returns (address registry) {
            return game.anchorStateRegistry() != registry || !game.wasRespectedGameTypeWhenCreated();
        } catch {
            return false;
        }
    }

    function _hasOtherProof(bytes32 hash) private view returns (bool) {
        uint256 count = _portal.numProofSubmitters(hash);
        if (count == 0) return false;
        return _portal.proofSubmitters(hash, 0) != address(this)
            || _portal.proofSubmitters(hash, count - 1) != address(this);
    }

    function _hashWithdrawal(IWithdrawalPortal.Withdrawal calldata w) private pure returns (bytes32) {
        return keccak256(abi.encode(w.nonce, w.sender, w.target, w.value, w.gasLimit, w.data));
    }

    function _truncate(uint256[] memory list, uint256 length) private pure {
        // solhint-disable-next-line no-inline-assembly
        assembly ("memory-safe") {
            mstore(list, length)
        }
    }
}
