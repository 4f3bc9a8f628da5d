// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";

/// @title The signing addresses of one arbiter deployment's voting replicas.
/// @notice A certificate is a list of EIP-712 signatures that includes a majority of the set. Only a certificate
/// changes the set: there is no owner.
abstract contract SignerSet {
    uint256 private constant MAX_SIGNER_COUNT = 32;
    bytes32 private constant DOMAIN_TYPE =
        keccak256("EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)");
    bytes32 private constant SIGNERS_TYPE = keccak256("Signers(uint64 version,address[] signers)");

    /// @notice Identifies the deployment. It is the salt of the EIP-712 domain.
    bytes32 public immutable genesisHash;
    bytes32 private immutable _domainSeparator;

    /// @dev Never empty. The addresses are distinct and not zero.
    address[] private _signers;
    /// @dev 1 << i for `_signers[i]`, and 0 for any other address.
    mapping(address signer => uint256 bit) private _signerBits;
    /// @dev `_signers.length`, in the storage slot that every relayed root reads anyway.
    uint8 private _signerCount;
    /// @notice Rises with every change, so that no earlier change can be replayed.
    uint64 public signerVersion;

    event SignersChanged(uint64 indexed version, address[] signers);

    error InvalidCertificate(uint256 validSignatureCount, uint256 signerCount);
    error InvalidSigners();
    error StaleSignerVersion(uint64 version, uint64 currentVersion);

    constructor(uint64 l2ChainId, bytes32 genesisHash_, uint64 version, address[] memory signers) {
        genesisHash = genesisHash_;
        _domainSeparator =
            keccak256(abi.encode(DOMAIN_TYPE, keccak256("Arbiter"), keccak256("1"), l2ChainId, genesisHash_));
        _setSigners(version, signers);
    }

    /// @notice Replaces the set with one that a majority of the current set has signed. Anyone may call it.
    /// @dev Versions need not be consecutive, because a restored cluster continues at a much higher one.
    function changeSigners(uint64 version, address[] calldata signers, bytes[] calldata signatures) external {
        require(version > signerVersion, StaleSignerVersion(version, signerVersion));
        bytes32 signersHash = keccak256(abi.encodePacked(signers));
        verifyCertificate(keccak256(abi.encode(SIGNERS_TYPE, version, signersHash)), signatures);
        _setSigners(version, signers);
    }

    function getSigners() external view returns (address[] memory) {
        return _signers;
    }

    /// @notice Reverts unless a majority of the set has signed the EIP-712 struct.
    /// @dev Other signatures are ignored: during a membership change, a certificate also has those of a new replica.
    function verifyCertificate(bytes32 structHash, bytes[] calldata signatures) public view {
        bytes32 digest = MessageHashUtils.toTypedDataHash(_domainSeparator, structHash);
        uint256 countedBits = 0;
        uint256 validCount = 0;
        for (uint256 i = 0; i < signatures.length; ++i) {
            // A malformed signature yields the zero address, which is never a signer.
            (address signer,,) = ECDSA.tryRecoverCalldata(digest, signatures[i]);
            uint256 newBit = _signerBits[signer] & ~countedBits;
            if (newBit == 0) continue;
            countedBits |= newBit;
            ++validCount;
            if (validCount > _signerCount / 2) return;
        }
        revert InvalidCertificate(validCount, _signerCount);
    }

    function _setSigners(uint64 version, address[] memory signers) private {
        require(signers.length > 0 && signers.length <= MAX_SIGNER_COUNT, InvalidSigners());
        for (uint256 i = 0; i < _signers.length; ++i) {
            delete _signerBits[_signers[i]];
        }
        for (uint256 i = 0; i < signers.length; ++i) {
            require(signers[i] != address(0) && _signerBits[signers[i]] == 0, InvalidSigners());
            _signerBits[signers[i]] = 1 << i;
        }
        _signers = signers;
        _signerCount = uint8(signers.length);
        signerVersion = version;
        emit SignersChanged(version, signers);
    }
}
