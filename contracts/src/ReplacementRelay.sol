// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IDisputeGameFactory, IOptimismPortal} from "./OpStack.sol";
import {RootChain} from "./RootChain.sol";

/// @dev The RootRelay of version 2, which does not check that a root was computed from the previous one.
interface IUnchainedRelay {
    struct CertifiedRoot {
        uint64 epoch;
        uint64 l2BlockNumber;
        bytes32 root;
        bytes32 claimId;
        bytes[] signatures;
    }

    function relayRoots(CertifiedRoot[] calldata roots) external;
    function disputeGameFactory() external view returns (IDisputeGameFactory);
    function genesisHash() external view returns (bytes32);
    function nextEpoch() external view returns (uint64);
    function portal() external view returns (IOptimismPortal);
    function verifyCertificate(bytes32 structHash, bytes[] calldata signatures) external view;
}

/// @title Continues the roots of a version 2 relay as a chain.
/// @notice The factory accepts the games of only one relay, so the replaced one stops in the block in which the factory
/// selects this one's game. It keeps the signers, because the vault is bound to it.
contract ReplacementRelay is RootChain {
    IUnchainedRelay public immutable replacedRelay;
    uint64 private immutable _blocksPerEpoch;

    constructor(IUnchainedRelay replacedRelay_, bytes32 genesisRoot, uint64 blocksPerEpoch)
        RootChain(replacedRelay_.portal(), replacedRelay_.genesisHash(), genesisRoot)
    {
        replacedRelay = replacedRelay_;
        _blocksPerEpoch = blocksPerEpoch;
    }

    function nextEpoch() public view override returns (uint64) {
        return _lastEpoch == 0 ? replacedRelay.nextEpoch() : super.nextEpoch();
    }

    function _extendsLastRoot(Transition calldata next) internal view override returns (bool) {
        if (next.epoch == _lastEpoch + 1) return super._extendsLastRoot(next);
        // The replaced relay stores no root, but its factory has its game, whose extra data is the L2 block number.
        bytes memory extraData = abi.encode(next.l2BlockNumber - _blocksPerEpoch);
        (address game,) = replacedRelay.disputeGameFactory().games(gameType, next.parentRoot, extraData);
        return game != address(0);
    }

    function _requireCertificate(bytes32 structHash, bytes[] calldata signatures) internal view override {
        replacedRelay.verifyCertificate(structHash, signatures);
    }
}
