// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {RootChain} from "./RootChain.sol";
import {SignerSet} from "./SignerSet.sol";

/// @title Continues a relay's chain of roots in the factory to which the portal has migrated.
/// @notice Its first game repeats the predecessor's last root, so withdrawals need not wait for another epoch. Anyone
/// can still extend the predecessor in the old factory, which costs the relayers one more attempt for each new root.
/// @dev Clients find it at its CREATE2 address, so its creation code must never change. It can be created only after a
/// migration, and is bound to the factory that the portal has then.
contract SuccessorRelay is RootChain {
    /// @notice The deployment's first relay. It keeps the signers, because the vault is bound to it.
    SignerSet public immutable replacedRelay;
    RootChain private immutable _source;
    uint64 private immutable _blocksPerEpoch;

    error FactoryNotReplaced();

    constructor(SignerSet signerSet, RootChain predecessor, uint64 blocksPerEpoch)
        RootChain(predecessor.portal(), signerSet.genesisHash(), 0)
    {
        require(address(disputeGameFactory) != address(predecessor.disputeGameFactory()), FactoryNotReplaced());
        replacedRelay = signerSet;
        _blocksPerEpoch = blocksPerEpoch;
        RootChain source = predecessor;
        try SuccessorRelay(address(predecessor)).getLastRootHolder() returns (RootChain holder) {
            source = holder;
        } catch {} // solhint-disable-line no-empty-blocks
        _source = source;
    }

    /// @notice The relay that has the last root of the chain: this one, or an earlier one until this one has a game.
    function getLastRootHolder() external view returns (RootChain) {
        return _lastEpoch == 0 ? _source : this;
    }

    function nextEpoch() public view override returns (uint64) {
        if (_lastEpoch != 0) return super.nextEpoch();
        uint64 sourceEpoch = _source.nextEpoch();
        return sourceEpoch == 1 ? 1 : sourceEpoch - 1;
    }

    function _extendsLastRoot(Transition calldata next) internal view override returns (bool) {
        if (_lastEpoch != 0) return super._extendsLastRoot(next);
        if (_source.nextEpoch() == 1) return _isLastRootOfSource(1, next.l2BlockNumber, next.parentRoot);
        return _isLastRootOfSource(next.epoch + 1, next.l2BlockNumber + _blocksPerEpoch, next.root);
    }

    function _requireCertificate(bytes32 structHash, bytes[] calldata signatures) internal view override {
        replacedRelay.verifyCertificate(structHash, signatures);
    }

    /// @dev A deployed relay has no getter for its last root. But it checks a transition's parent before its
    /// certificate, so an unsigned child of that root, and of no other, fails with `InvalidCertificate`.
    function _isLastRootOfSource(uint64 childEpoch, uint64 childBlock, bytes32 root) private view returns (bool) {
        Transition[] memory children = new Transition[](1);
        children[0] = Transition(childEpoch, childBlock, root, 0, 0, new bytes[](0));
        (bool success, bytes memory output) =
            address(_source).staticcall(abi.encodeCall(RootChain.relayTransitions, (children)));
        return !success && bytes4(output) == SignerSet.InvalidCertificate.selector;
    }
}
